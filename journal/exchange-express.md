# What goes first on a full link

**Problem.** After a partition, summaries stand in for the backlog (`catching-up.md`), but they are of use only if they
overtake it, at every one of up to 35 hops. The aim was little more than their bytes over one link.

Express records got a stream of their own for each owner, sharing the owner's name so that a session costs no more, and
a rank between flushes and backlog. With 100 robots, 190 kB took 19.3 s against 15.2 s of bytes (`dc76439`). That looked done.

## A backlog that trickles looks fresh

With 400 robots it took 38.3 s against 15.9. The slowest link carried 429 kB, for 199 kB of express records.

"Fresh" was judged by a stream's lag behind the neighbour. But a backlog crosses the healed cut in pieces, and each is
passed on at once. Ten hops on, no stream ever lags by more than a piece, so the whole backlog was fresh, and went first on the
next tight link. The small fleet hid it, probably as its streams were four times as long and its cut was the tightest link.

Lag can't tell the two apart, so offers now carry a bit: *this growth is backlog*. The robot at the cut sets it, and it travels
with the cells (`49eea27`). The case then took 25.2 s (the benchmark had changed too: its backlog is now
in the owners' present lives, as after a real partition). Loss and headers account for 18 s. I did not trace the rest; the
last datagram has up to 35 hops to go, at 0.1 to 0.2 s each.

The same trap caught a second rule. One returning robot's 3 kB should not wait 25 s behind everyone's summaries, so a backlog
of at most 25 kB goes before them (`fae5ee8`). I reasoned that a long backlog would soon exceed that and drop back. It never
does, because going first keeps it short. The promotion now has a budget: 25 kB, and 1.2 kB a second.

## Whose express records

Both halves make summaries and every robot relays both, but a robot needs only the other half's. So owners that came into
reach in the last minute go first. An owner that is not in reach yet counts as one of those: otherwise the first records
to arrive, just ahead of the routes, would be queued last.

## Knowing that one is behind

A robot knew that it was behind only if its neighbours held more. Beyond an overloaded link they don't. Passing a flag from
feeder to follower would circle in the mine's loops. Instead a lagging robot lists its links at a cost of 4,097 hops. Routes
then avoid it where they can, so that its catching up delays nobody, and a distance of over 8,192 says that they could not.
It errs towards "behind": the flag does not say in which direction the robot lags.
