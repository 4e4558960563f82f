"""Robots that map a mine together by Gaussian belief propagation, with no central solver."""

import os

# Every robot is a process; a BLAS thread pool in each would swamp the machine. Set before NumPy loads.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
