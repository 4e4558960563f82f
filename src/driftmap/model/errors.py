"""Errors that are the user's to fix."""

import re

ENGINE_FAILED = "the engine has failed"  # In a robot's output, above each traceback that it has survived.


class InputError(ValueError):
    """Bad input. The message names the cause and where it is, and is shown without a traceback."""


def json_flaw(error: Exception, text: str, first_line: int = 1) -> str:
    """What a JSON decoder found. If it names a byte, this starts with that line and quotes what is there."""
    if not text.strip():
        return "it is empty"
    if not (at := re.search(r" \(byte (\d+)\)", str(error))):
        return str(error)
    encoded, byte = text.encode(), int(at[1])
    line, near = first_line + encoded.count(b"\n", 0, byte), encoded[byte : byte + 20].split(b"\n")[0]
    return f"line {line}: {str(error).replace(at[0], '')}, at {near.decode(errors='ignore')!r}"
