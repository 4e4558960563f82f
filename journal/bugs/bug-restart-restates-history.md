# K44's cause: a restart in mid-shift restated every closure of the shift

**Found by** the fixer of stalls, a model, in a shift of 8 hours with five robots.

**How it showed.** In the last half hour one robot was wiped and three were restarted. After each restart its count of closures at work rose from about 30 to over 20,000,
and again when a partition healed. The fleet was still at it 60 s after the end. At minute 15 the same restarts had cost nothing that showed.

**Cause.** After a start, two robots compare one digest of all the closures between them, and if it differs they restate them all. That was meant for lost notes.
But in mid-shift some answer is nearly always on its way, so it differs after any restart. They compare again once the closures that straddled the restart are decided, with the same
result. The only test restarted a robot at rest.

**Fix.** They look for where they differ, by digests of ever smaller ranges of seqs, and restate only those. A robot that has nothing in a range is sent it at once.

**Cost.** Up to three more round trips before ends that were lost come back. A robot of 0.4.0 takes each such digest for the whole, which is right but slow.

**Left.** A wiped robot does need all its ends again, so that still follows the length of the shift.

**Test.** `tests/engines/clustered/closures/test_restating.py`. Losing the last 5% of the notes restated 772 of 800 ends before.
