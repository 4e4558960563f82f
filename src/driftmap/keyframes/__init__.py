"""Turns odometry from keyframes into steps, which make a chain that a robot can sum.

Only the keyframes stay as poses. The others are *leaves*, and what was measured from one is moved to its
keyframe. `folding` tells the two apart as a log goes by, `moving` does the geometry, and `posting` serves a
live vehicle. See journal/keyframes-as-steps.md.
"""
