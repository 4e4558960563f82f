# Three fixes to readers and inputs broke stored folders

**Found by** a tester, a model, who tried those fixes on real processes and on folders of release 0.5.0.

| how it showed | cause | fix |
| --- | --- | --- |
| `audit` failed a sound run of a bag, by 19 mm | It read the bag with [noise by range](bug-bag-noise-ignores-range.md), and judged answers that had been fed one sigma | An older folder is audited only if its input still gives what its logs hold. The message names the release that can audit it |
| A g2o file of three sessions could not be resumed or audited, and its export lost its ids | No setting gave the reading of 0.5.0, which trusted one of its two lone edges | `lone_edges=forward` does, and an older folder tries it |
| An input of over 1 GiB lost its clock in `export` after one robot's file was taken out | Any missing robot made it another crew's day | It is another crew only if robots have both left and come |

A shift that 0.5.0 was fed a bag directly still can't be resumed on this release, as the changelog says.

**Tests.** `tests/fleet/test_inputs_as_0_5_read_them.py` and `test_a_crew_that_has_only_shrunk_keeps_its_clock`.
