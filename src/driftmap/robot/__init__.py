"""One robot: its log, its two sans-io halves, and the process that serves them."""
