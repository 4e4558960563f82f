"""The history checker: clients and faults on real robots, a record of all they did, and its judges."""
