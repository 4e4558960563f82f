# Opening a folder of 0.2.0

**The problem.** Opening a fleet of 0.1.0 with 0.2.0, with one robot gone for good, took the map from 23 landmarks to 9:
the archive of another version was dropped, and only an owner can issue its evidence again. The archive's format has not
changed since, so the old records still flood. The new engine only had to read them.

**What was built.** `release_0_2/` decodes pieces, single measurements and pulls. They rank last in the overlap rule. An
owner issues its log afresh, and withdraws an old record once sums or raw records cover all of it.

| choice | options | why |
| --- | --- | --- |
| the decoder | the old kernels (about 900 lines, with the writer woven in); plain NumPy | NumPy is a third of that, and needs no compiling. It agrees with the old reader to 2e-7 on 1,400 records of nine fleets, at 0.3 to 4 ms a record against some microseconds. That is paid once, and then only for robots that are gone |
| closures with a robot that is gone | drop them; promote them; keep their pulls | promotion needs a pin on the other robot's path, which only that robot can give. So a pull stays until every peer that it names is back. It is one message for up to 32 closures, so those with living peers stay with it |
| their forces on a living robot's poses | ignore them; read them from the old notes | without them, the test fleet's worst pose was 6.6 mm and 1.35 mrad off; with them 0.25 mrad. They become one new note, and the old notes are deleted |

**A wrong guess.** I gave those forces to the pins' conditionals too, as the new closures do. In 3D that was worse than
no forces (0.42 mrad against 0.09): an old pull pushes the pins near it by itself, so they moved twice. Now such a pull's
forces act only on poses given the pins, and the same case is 0.03 mrad off.

**Checked** with real processes: 8 robots worked 70 s under 0.2.0, and 7 of them a further shift under the new engine.
Peers used all 4,717 measurements of the eighth, and the worst error was 0.26 mm.

**Limits.** A gone robot's pieces have no higher orders, so they are right only near the shape at which it last revised
them, as in 0.2.0. If a robot loses its notes, the forces of kept pulls are gone, since their other side can't repeat them.
An upgrade of 400 robots has not been timed: each robot decodes every old piece, about 1 ms each, at its first start.
