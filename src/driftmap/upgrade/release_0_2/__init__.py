"""Reads what release 0.2 stored, and states it in today's formats."""
