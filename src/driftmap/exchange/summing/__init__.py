"""How sums spread: fresh increments along trees, and one difference a sum for a robot that lags."""
