"""How the event loop takes the interpreter from the engine's thread.

A thread that wants it waits one switch interval before it asks, and wakes at that interval until it has it.
"""

import selectors
import sys
from collections.abc import Callable

PROMPT_S = 0.001  # An acknowledgement lets go of the interpreter at about ten system calls.
# In a crowd, the engine that holds it is mostly waiting for a core, and asking often only costs CPU.
PATIENT_S = 0.02


class TurnTakingSelector(selectors.DefaultSelector):
    """Once awake the loop is always prompt. It wakes patiently whenever `can_wait` says so."""

    def __init__(self, can_wait: Callable[[], bool]) -> None:
        super().__init__()
        self._can_wait = can_wait
        sys.setswitchinterval(PROMPT_S)

    def select(self, timeout: float | None = None) -> list[tuple[selectors.SelectorKey, int]]:
        if timeout != 0 and self._can_wait():
            sys.setswitchinterval(PATIENT_S)
        try:
            return super().select(timeout)
        finally:
            sys.setswitchinterval(PROMPT_S)
