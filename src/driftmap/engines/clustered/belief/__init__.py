"""When a robot solves, what it then believes, and whether that belief is settled."""
