"""What a robot has issued of its own measurements, and what it still owes or must issue again."""
