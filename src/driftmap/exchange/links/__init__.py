"""Sessions with neighbours: opening them, and pacing and acknowledging their datagrams."""
