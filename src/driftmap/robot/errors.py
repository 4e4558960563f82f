"""The ways in which a robot says no."""

from driftmap.model.errors import InputError


class Refusal(Exception):
    """A call that the robot turns down, with its HTTP status. Nothing was changed."""

    def __init__(self, status: int, message: str, acknowledged: int | None = None) -> None:
        super().__init__(message)
        self.status = status
        self.acknowledged = acknowledged


class OtherLogError(Refusal):
    """The fleet holds other measurements under these `seq`s of the robot's."""

    def __init__(self, message: str, acknowledged: int) -> None:
        super().__init__(409, message, acknowledged)


class DiskFullError(OSError):
    """The disk took no write. Everything since the last sync has been dropped."""

    status = 507


class LogBusyError(DiskFullError):
    """The log took no write, because another program has locked it."""

    status = 503


class DamagedLogError(InputError):
    """The log no longer holds what was acknowledged. The robot stops."""
