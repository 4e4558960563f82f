"""A robot's own poses, with their covariances, from a belief about the map."""
