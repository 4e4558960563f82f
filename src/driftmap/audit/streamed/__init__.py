"""The batch solve for evidence too large to hold, with each log at a desk of its own."""
