"""Sums by place: how terms become tables, who may add them, and which sums a robot believes."""
