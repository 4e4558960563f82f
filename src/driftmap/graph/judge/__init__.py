"""Decides a graph's frames, its starting values, and which of its claims are in."""

from driftmap.graph.judge.ruling import decide

__all__ = ["decide"]
