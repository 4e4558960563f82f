"""A robot's HTTP API: its calls, their parameters, and the server in front of them."""
