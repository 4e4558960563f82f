# Compiling for the first run

**Problem.** The README's demo must end within 120 s of a fresh clone on 2 cores. The shift and the settling take 40 s of that,
and the install 14. The engine's kernels took 46 and 70 s to compile in one process, in two tries on a busy 32-core AMD EPYC
virtual machine: the graph's about half, and the codec's and the path's the rest. Folding's took 39 s more.

| option | from the input to the robots' start | the whole command |
| --- | --- | --- |
| one more process, for the codec alone | 42 s | not timed |
| a process for each warm-up job, and the audit's kernels in spare time (ad86cbb) | 29 and 34 s | 95 and 105 s |

These are single runs on 2 pinned cores of that machine, with other work on it. Two processes must not write one function's
cache at once, which had limited the second process to kernels known to be its own. Now a process locks a kernel's source file
while it compiles, and looks in the cache only once it has the lock. So the jobs may overlap freely, as may fleets and tests.

The parent first tries the jobs with compiling forbidden. A warm start therefore forks nothing, and a stale cache is noticed.

**A gain that I had not looked for.** The nursery now only loads kernels. When it had compiled them, robots were forked from a
heap full of holes, and copied a page for each hole that they used: the demo's robots had 30.0 MB each, and now have 25.7.

**Not done.** The exchange's kernels are still compiled on import, for 4 s on one core. The 3D kernels cost a 2D demo 3 s.
`NUMBA_OPT=2` looked a third quicker, but the machine's load alone moved timings that much, and it might slow every solve.

## No kernel is left for a robot

A hook on Numba's dispatcher recorded any kernel that was compiled or loaded after the warm-up. It saw none in the tests of
pieces, closures, intake and summaries, in 8 fault schedules, or in a real 3D fleet of 5, the last two with folding forced on.
A read-only array is a type of its own to Numba, and had made one kernel compile twice. A fleet of over 30 robots now gets the
whole warm-up however short its shift is, since 100 robots fold at once.
