"""Kernels and array helpers that know nothing about maps."""
