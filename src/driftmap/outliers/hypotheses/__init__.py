"""Rival explanations of the claims, which are tried once the growth has ended."""
