"""Evidence that earlier releases issued, and that stays in a fleet for good."""
