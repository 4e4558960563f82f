"""For other solvers: an input's problem in their formats, and the scores of their answers."""
