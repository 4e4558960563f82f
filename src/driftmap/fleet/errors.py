"""What can go wrong with a fleet as a whole."""


class FleetError(RuntimeError):
    """The fleet can't start or go on. The message names the cause, and is shown without a traceback."""
