"""Grows the set of claims that are in, and tests each against the rest."""
