"""The vocabulary that every other package shares: measurements, messages, inputs and answers."""
