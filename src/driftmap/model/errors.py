"""Errors that are the user's to fix."""


class InputError(ValueError):
    """Bad input. The message names the cause and where it is, and is shown without a traceback."""
