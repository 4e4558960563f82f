# A robot on an old disk withdrew path that it could not issue again

**Found by** the fault search (seed 8500054).

**How it showed.** After two old disks and a wipe, a robot and its neighbour had different measurements of it. It said "settled", and the neighbour `stalled`.

**Cause.** Among strangers it made a term of its log's end, up to `seq` 575. Then it heard of an earlier life's raw piece, from 448 to 691. A term outranks raw path, so it withdrew the piece, whose end it no longer had. The neighbour kept that as a relic.

**Fix.** It gives up its term, which the log can replace, and keeps the piece, which it can't.

**Wrong turn.** Letting the owner's belief prefer the relic made it leave out measurements of its own log.

**Cost.** That stretch stays raw. If the term is in a sum already, the piece is still withdrawn, and the [choice between tellings](bug-shorter-sum-wins.md) decides.

**Test.** Case 8500054 of `tests/virtual/found_cases.json`.
