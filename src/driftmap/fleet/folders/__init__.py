"""A run's folder from one run to the next: claiming it, its copy of the input, and further shifts."""
