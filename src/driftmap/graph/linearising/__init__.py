"""Factors as flat arrays, and the kernels that linearise them."""
