"""Inference engines: what a robot does with its measurements and its peers' messages."""
