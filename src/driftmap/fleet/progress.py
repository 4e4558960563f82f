"""How a fleet tells whoever started it what is going on."""

from typing import Protocol


class Progress(Protocol):
    def say(self, message: str) -> None:
        """Something happened that is worth a line of its own."""

    def show(self, stage: str, fraction: float | None = None, detail: str = "") -> None:
        """Where long work stands. It may be called many times a second."""
