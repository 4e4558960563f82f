"""The shared graph: from the factors that a robot holds to its belief about the map."""
