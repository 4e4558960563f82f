# Ten thousand closures among six robots

**The problem.** Six real robots took 58 to 80 s to settle after 10,000 closures in a minute. In virtual time they took 15 to 20 s, so the CPU was the cause, and not the links.

The runs are `dense-closures` with six robots, `duration_s=60` and `rates.closures_per_min=1667`, all linked, in virtual time. A is seed 1. B is seed 2 with `mine.length_m=100`.
Each figure is one run on a very busy machine.

| | A: CPU in all, and after the stop, s | B |
| --- | --- | --- |
| before (B under a profiler) | 281, 182 | 525, 377 |
| relics are reviewed at a bounded rate, and conditionals wait for due restatements | 190, 103 | 328, 201 |
| a throng is promoted whole, and drags read only means | 105, 38 | 152, 67 |
| a closure that is known to be strong counts as promoted | not run | 124, 55 |

**Relics.** Each replaced record made every holder choose again among all of its owner's records, which was 40% of B. An owner that is still sending now waits 1 s for every 500 records held. Waiting only keeps a relic longer.

**Throngs.** Three quarters or more were promoted anyway, so most poses were pins. The terms among them saved no pin. They cost rounds of letters, and each round made the conditionals around them again.
Now 100 closures in a window are promoted together, unless the ground is firm and most ends there are terms. That costs about 37 B of record for each closure that would have been a term, for good.

## What failed

- **Promoting a throng with no letters** (`throngs-unasked.patch`). A took 68 s of CPU. But B had not settled after 120 s: the terms that remained lacked their neighbours' pulls, and rounds of drags had to supply them.
- **A kernel for cavities that makes no arrays** (`cavities-in-place.patch`). Its helpers count no references and return arrays, which corrupted the heap. With fewer rounds it was not needed.
- **Wrong guess:** that the kernel's loops over tuples were its cost. Writing them out took it from 39 to 35 ms.

## Why the last two rows were undone

The whole suite showed four new failures. A fleet that was upgraded from 0.2 never settled, and schedule 130160 gave a `protection_m` of 0.095 mm for 0.313. Both came with the third row.
The first went away when pages that await a look no longer counted as work. Engines that had been behind promoted 208 closures for 100, and a test of 600 closures had no term left to check.
The code is [a patch](throngs.patch). Only the bounded review of relics and the drags' means remain.

## What is left

With that patch, on real processes B settled in 33.7 s, where it took 78.6 s before throngs were promoted whole. Six robots shared five cores with other work in both runs. It has not been run with a core each, so the 30 s is not shown.
Twenty robots with 500 closures a minute each settled in 20 s of virtual time, with 17 s of CPU each after the stop. Hours apart are [not mended](bugs/bug-rejoin-after-hours.md).
