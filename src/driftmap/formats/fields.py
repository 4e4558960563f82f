"""Numbers and ids in the columns of a text file."""

import math
import re
from collections.abc import Iterator, Sequence
from decimal import Decimal, InvalidOperation
from pathlib import Path

from driftmap.formats.text import error_at, numbered_lines

_DECIMAL_COMMA = re.compile(r"[+-]?\d*,\d+([eE][+-]?\d+)?")
_MAYBE_THOUSANDS = re.compile(r"[+-]?[1-9]\d{0,2},\d{3}")
_WINDOWS_NAN = re.compile(r"[+-]?1[.,]#[A-Z$]+0*([eE]\+0+)?")  # Or infinity, as in -1.#IND00 and 1.#INF.
# Neither that nor a spreadsheet's error, such as #DIV/0!, begins a comment.
_COMMENT = re.compile(r"#(?![A-Z/0]+[!?]|N/A\b|(?<=\b1[.,]#)[A-Z$])|%|//")
LONGEST_QUOTE = 40


def rows_in(path: Path) -> Iterator[tuple[int, list[str]]]:
    """Each line's number and its words, without comments and blank lines."""
    for number, line in numbered_lines(path):
        if words := _COMMENT.split(line, maxsplit=1)[0].replace('"', " ").split():
            yield number, words


def quoted(word: str) -> str:
    return repr(word if len(word) <= LONGEST_QUOTE else word[:LONGEST_QUOTE] + "...")


class Fields:
    """Reads one file's numbers. It may use decimal commas, as programs write them in many locales."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._first_point: int | None = None
        self._first_comma: tuple[int, str] | None = None
        self._comma_is_decimal = False

    def numbers(self, words: Sequence[str], line: int) -> list[float]:
        """They may be NaN or infinite."""
        if self._first_point is None and any("." in word for word in words):
            self._first_point = line
        try:
            return list(map(float, words))
        except ValueError:
            return [self._number(word, line) for word in words]

    def finite(self, words: Sequence[str], line: int) -> list[float]:
        numbers = self.numbers(words, line)
        if not math.isfinite(sum(numbers)):
            word = max(zip(numbers, words, strict=True), key=lambda pair: not abs(pair[0]) < 1e300)[1]
            raise error_at(self.path, line, f"{quoted(word)} is not a finite number")
        return numbers

    def whole(self, word: str, line: int) -> int:
        """An id, which never passes through a float: 64-bit keys don't fit in one."""
        try:
            exact = Decimal(word.replace(",", "."))
        except InvalidOperation:
            raise error_at(self.path, line, f"{quoted(word)} is not an id") from None
        if not exact.is_finite() or exact.adjusted() > 20 or exact != exact.to_integral_value():
            raise error_at(self.path, line, f"{quoted(word)} is not an id")
        if int(exact.as_tuple().exponent) > 0 or _MAYBE_THOUSANDS.fullmatch(word):
            raise error_at(self.path, line, f"write the id {quoted(word)} in full, with digits only")
        return int(exact)

    def _number(self, word: str, line: int) -> float:
        if _WINDOWS_NAN.fullmatch(word):
            return math.nan
        if _DECIMAL_COMMA.fullmatch(word):
            self._first_comma = self._first_comma or (line, word)
            self._comma_is_decimal |= not _MAYBE_THOUSANDS.fullmatch(word)
            return float(word.replace(",", "."))
        try:
            return float(word)
        except ValueError:
            raise error_at(self.path, line, f"{quoted(word)} is not a number") from None

    def finish(self) -> None:
        """Refuses the file if its commas could be separators of thousands."""
        if self._first_comma and (self._first_point or not self._comma_is_decimal):
            line, word = self._first_comma
            why = (
                f"line {self._first_point} has a decimal point"
                if self._first_point
                else "it may mean thousands"
            )
            raise error_at(
                self.path, line, f"the comma in {quoted(word)} is ambiguous: {why}; use points only"
            )
