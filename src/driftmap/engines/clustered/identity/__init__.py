"""Tells whether a log is the one that its id has shared, and moves a drive to a new id if it is not."""
