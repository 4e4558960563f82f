"""The sparse Cholesky factor of the normal equations: its order, pattern, values and inverse."""
