"""One machine's processes: its robots, relays and feeders."""
