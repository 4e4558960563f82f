"""From the belief about the shared variables to the answers that need a robot's own poses."""
