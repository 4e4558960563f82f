"""Judges a fleet from outside, by raw measurements alone. It shares no inference code with the robots.

Small evidence gets one sparse solve from the measurements alone. If an answer disagrees, it is solved again
from that answer and the lower cost is kept. Large evidence is streamed (see `auditor.Limits`): that starts
from the answers, and eliminates each robot's poses on that robot's machine. Its means are exact. With many
closures its covariances are upper bounds, which vouch for any answer at least as wide, and a few doubtful
ones are solved for exactly. It tests a kept false measurement by its residual alone, sightings only at every
20th pose, and no odometry. Both solves are tested against GTSAM.
"""
