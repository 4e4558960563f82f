"""Fleets of real processes: starting, feeding, breaking and watching them, on one machine or many."""
