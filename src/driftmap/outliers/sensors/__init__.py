"""What a belief shows of the robots' sensors, and what their errors do to it."""
