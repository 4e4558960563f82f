"""The bytes of the engine's records and letters."""
