"""Checks a robot's own records against its belief, and decides which to publish again."""
