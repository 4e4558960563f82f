"""Consecutive poses of one robot as arrays, and Gaussians over them."""
