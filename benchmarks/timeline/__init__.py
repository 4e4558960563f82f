"""Where a fleet of real processes spends its time after the measurements stop.

    python -m benchmarks.full_size run underfold --seed 1 --timeline --out runs/one
    python -m benchmarks.full_size timeline runs/one

`tracing` runs `driftmap` with each robot's steps, solves, answers and disk jobs logged. `sampling` reads the
scheduler's counts from outside, which needs Linux. `telling` prints the tables.
"""
