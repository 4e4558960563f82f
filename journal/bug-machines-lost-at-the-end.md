# K40, K66: what is still unsaid about a machine that fails (open)

**Found** in the project's own records.

**Fixed.** A run with a lost machine, and each side of a lasting split, exits 3 and not 0 (see `bug-machine-back-during-probes.md`).

**Open: a machine lost during the audit fails the run,** with exit 1, though no robot did wrong. Exit 3 would be right. We did not change
it: a fault test requires that failure, and promises 2 to 5 would each have to say that they are unchecked. `driftmap audit` on every
machine repeats the audit. Each side of a lasting split still writes a report, as neither can know of the other.

**Open: a loss within one roll call of a power cut can be called saved.** The feeder that got the acknowledgement dies with the machine,
so no witness is left. Not tried: telling a seat before each receipt counts, which puts another machine into every post.

**Not touched:** `check --outside-faults` excuses every 503 of the shift.

**Tests,** both expected to fail: `tests/fleet/test_lost_machines.py`.
