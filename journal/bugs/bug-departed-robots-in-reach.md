# K39's rest: a robot that had gone stayed in reach for two minutes

**Found by** the fixer of stalls, a model, who was checking that letters no longer circle. It cut links and killed robots at random in bare
exchanges, 24 at a time, with lists of links rationed as in a fleet of 400.

**How it showed.** Every letter arrived within 4 s, so K39 itself is fixed. But in 12 of the first 14 mines some robots went on counting a dead or
cut-off robot as reachable, for 82 to 121 s. They would wait for its word before they settled, and name it in `peers`.

**Cause.** A lost link is minor, and is listed seldom, if the far end is still two hops away. Where two neighbours had both lost it, each had the other's stale
list for that way round. The first fix of K39 noticed this only when a letter went astray.

**Fix.** Only a neighbour with a lower id counts as a way round. The lowest of those who have lost the link has none, so it says so, and then the next has none.

**What lost.** Listing every lost link at once, which is the traffic that rationing is there to save. And a test letter to the far end, which would have to be sent
again whenever the way round changed. Neither was built.

**Result.** In 164 mines the last robot was right after 17 s at most. Up to 15 s of that is finding that a spare link is down.

**Cost.** A lost link with n common neighbours is now listed promptly by one end in n + 1. That was not measured with 400 robots.

**Test.** `tests/exchange/test_departures.py`.
