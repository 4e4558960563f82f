"""Gaussians in information form, the factors that carry them, and the solver for their product."""
