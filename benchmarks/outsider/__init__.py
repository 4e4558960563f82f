"""A check of the promises from outside, written from the manual. Only `keyframes.py` imports `driftmap`."""
