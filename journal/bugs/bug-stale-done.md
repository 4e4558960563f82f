# W10, N1 and N2: "settled" without a neighbour's acknowledged measurements

**Found by** the tester of faults and load and the reader of the code, both models.

**How it showed.** For 13 s while a restarted neighbour caught up, and for 63 s while one worked through a large post.

**Cause.** Only the end of an engine's step withdrew its "done", and a new life said nothing until it had caught up. On a slow link the word also queued behind records.

**Fix.** A list of links carries, as its span, a count of measurements that its robot has acknowledged. The front sends one at a start, and when it acknowledges while its
engine's last word is "done". A "done" says how much of the log it accounts for, and counts only if that reaches the count. Lists outrun everything else. A life also names itself at once.

**Not built.** A flag for "working" in the list. It would have to be cleared too, so every robot would flood one more list at the very moment of settling.

**Cost.** One list each time that a robot goes back to work. The wire is unchanged, but for a number in the state of a robot whose closures wait.

**Tests.** The first two in `tests/engines/clustered/fleet/test_settled.py`.
