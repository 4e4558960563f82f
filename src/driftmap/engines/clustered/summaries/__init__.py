"""The shortcut for catching up: compact summaries that stand in for records until those arrive."""
