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

## Taking it out of the engine

**The problem.** `release_0_2/` had become a second kind of evidence. An `is_old` flag was tested on 15 lines that choose a belief, and every change to those had to think of it.
It also left a wrong answer: after 45 m of further work beside the pulls of a robot that was gone, the map was up to 30 mm off.

| option | result |
| --- | --- |
| rewrite each archive once, in place | Not possible. A record's place in its owner's stream is counted in cells of its length, so peers would no longer agree on what they hold |
| convert once into relics, and drop the old records | A relic is flooded when its owner is out of reach. Each radio group would flood the others' whole history, which all its members hold already. Two robots' different revisions of one piece would also both stay |
| **convert on the way to the engine, into relics that count as flooded** | The old records still reach every robot as before. The engine sees only relics, whose rules it has anyway |
| state an old piece as a raw piece of today's | It was built. That release stated a piece's last pose in that pose's own frame, and one factor in the first pose's frame has that only to first order. One fleet went from 0.8 to 1.9 mm |
| **state its claims plainly** (`wire/inherited.py`) | It gives the same beliefs as before. Such a relic is several times the old record's size, but it is rarely sent |

`upgrade/` now has every old decoder. It converts the notes at a start, in one transaction with the engine's first notes, so a kill only repeats the work. It withdraws a robot's own old records once the engine has no use for their relics.

**What can't be converted.** A pull can't be turned into anything of today's, since that needs a pose of the robot that is gone. So `pulls.py` still withholds a pull's closures until their peers are back, and bears its forces.
I had hoped to delete that by never replacing a pull. But then a wiped robot would lose those forces for good, even with every peer alive.

**Stale pulls.** A belief leaves a pull out once new path has seen one of its tags, and its closures between living robots are agreed again. Old path is issued again, and looks like new,
so each robot says in one small record up to which `seq` its old path goes. Times could not tell the two apart, since a living robot's history ends later than a dead one's pulls.
I first took every unsealed sum for new path, which needs no record. But 0.3.0 had issued the history unsealed, and a folder that had been through both releases lost 59 closures at its start.

**Two rules that were only for old records are now for all relics,** because the upgrade's tests failed without them. A relic stays while what replaces it waits for a pose. A survey's relic stays while no live record states that survey.

**Checked** on folders that 0.2.0, 0.3.0 and 0.4 made in virtual time: three mines, one of them in 3D, each with the whole fleet, and without its first or its last robot, and with a kill 0.6 s into the start.
All 27 had every measurement, and were within 0.8 mm and 0.05 mrad.

## The rest leaves the engine

**The problem.** 554 lines for releases 0.2 to 0.5 were still in the engine, as `old_releases/`, and six of its other modules imported them. They can't be run once at a start, since a pull waits for its peers, perhaps for good.

| option | |
| --- | --- |
| subclasses of the engine and the mapper, in `upgrade/` | The engine would not mention old data at all. But they would override private stages, and any change to a stage could break them unseen. On paper only |
| plug the parts in after the engine is made | The notes are read while it is made, and an engine that is wrapped, as in the fault search, would go without. On paper only |
| **three classes in `legacy.py` that answer for a fleet with no old data, and subclasses in `upgrade/` that the robot hands over in `Setup`** | built |

The engine lost about 370 lines, and the source gained 121, which are mostly the interface. That has 18 calls, which is wider than we had hoped. Eight are for the pulls of 0.2, which touch every stage of a closure's way.
The codec of inherited evidence stays, in `wire/`, because today's robots flood such records to each other. One method turned out not to be about old data: the pins that retained records name.

**Checked.** We took a digest of every datagram in the tests of old folders, before and after. Of 59 tests that send any, 58 gave the same. The other gives a new digest on every run of either version.
A healthy shift of 8 robots also sent the same datagrams, and gave the same map.

## Closures with a robot that never returns

A folder of release 0.2 keeps these as the forces that were agreed then. A belief leaves them out once new path passes their tags, since nobody can revise them.
Keeping them was tried again, with 24 closures of 50 mm and 45 m of further work. Three draws ended 30, 7.9 and 2.4 mm from the batch solution, and a pull has no stiffness by which a robot could tell those apart.
So the loss stays, and is [a limit](limits.md).
