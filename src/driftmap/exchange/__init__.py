"""How records and letters travel between robots, with no sockets or clocks."""
