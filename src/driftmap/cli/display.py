"""Progress on standard error: one line that redraws itself on a terminal, and plain lines anywhere else."""

import math
import shutil
import sys
import time

REDRAW_S = 0.1
PLAIN_GAP_S = 5.0
BAR_CELLS = 20


class Display:
    """Starts no thread, so a process that shows progress can still fork. Use it in a `with` block."""

    def __init__(self) -> None:
        self._terminal = sys.stderr.isatty()
        self._stage = ""
        self._began_s = time.monotonic()
        self._shown_s = -math.inf

    def __enter__(self) -> "Display":
        return self

    def __exit__(self, *_: object) -> None:
        self._write("")

    def say(self, message: str) -> None:
        self._write(message + "\n")
        self._shown_s = -math.inf if self._terminal else self._shown_s

    def show(self, stage: str, fraction: float | None = None, detail: str = "") -> None:
        now_s = time.monotonic()
        gap_s = REDRAW_S if self._terminal else max(PLAIN_GAP_S, (now_s - self._began_s) / 60)
        if stage == self._stage and now_s - self._shown_s < gap_s:
            return
        self._stage, self._shown_s = stage, now_s
        if not self._terminal:
            self._write(f"[{now_s - self._began_s:4.0f} s] {stage}{': ' if detail else ''}{detail}\n")
            return
        filled = round(BAR_CELLS * min(max(fraction or 0.0, 0.0), 1.0))
        bar = "" if fraction is None else f" [{'#' * filled:.<{BAR_CELLS}}]"
        self._write(f"{stage}{bar} {detail}"[: shutil.get_terminal_size().columns - 1])

    def _write(self, text: str) -> None:
        sys.stderr.write(("\r\x1b[K" if self._terminal else "") + text)
        sys.stderr.flush()
