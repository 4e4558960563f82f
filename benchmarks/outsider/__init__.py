"""A check of the promises from outside, written from the manual. It imports nothing from `driftmap`."""
