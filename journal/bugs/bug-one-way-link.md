# K48: a link that works one way only carries nothing. Open

**Found** in the project's own records.

**How it shows.** If robot 1 hears robot 0 and is never heard, and no other way joins them, it gets nothing. Both answer as robots that are cut off, which is true,
and catch up once the link works both ways.

**Cause.** A session opens when a robot hears its own fresh serial echoed. That is all that stops a replayed datagram. And a robot sends only what its neighbour has
said that it lacks.

**Thought through, and not built.** The sender can't know that anyone listens. So every robot would have to broadcast all that it holds, over and over, whenever it has
no neighbour or might have an unknown one. That takes the air from the links that work, and needs another guard against replays. Closures between the two could still
not be agreed. A recording can't describe such a link: only the fault search cuts one direction.

**Test.** `test_a_poor_link_carries_evidence[one way]`, an expected failure.
