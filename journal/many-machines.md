# Coordinating many machines

**The problem.** Machines must start together, agree when the settling began and produce one report, while any of
them may lose power, come back, or stay away. There is no remote shell and no shared disk.

| option | why not |
| --- | --- |
| A start time on the command line, and nothing else | the settling starts at the last *acknowledgement* anywhere, which no machine knows alone; and it trusts the clocks |
| Machine 0 coordinates | losing machine 0 hangs the rest, and a random fault will pick it sooner or later |
| Everyone polls everyone | a million calls a round at 1,000 machines |
| An elected leader | needs a majority and a log, to agree on values that are only maxima and minima |

None of these was built. What was: every machine posts its standing to the first three, and follows the first
that answers. A seat stores only the latest standings and derives the agreement from them, so a restarted seat
is right again after one round, and nothing is handed over.

The shift's time travels as an interval. 16 machines on loopback addresses, started in reverse order, agreed on
the start to within 1.5 ms; on a real network add the one-way delay.

Two rules came from thinking through a power cut:

- **Silence holds the settling.** A machine that said "quiet" and then died would otherwise let the others answer
  as though its robots were still in their group. Its loss counts as a fault at the time it was last heard.
- **Others remember what it promised.** A machine that loses power forgets what its robots had acknowledged, and
  its feeder would refill any loss unseen. Standings carry the acknowledged numbers, and a returning machine
  gets them back. They are up to one roll call old, so a loss of the last quarter-second can go unnoticed.

The price of having no election: a network that is still split at the end gives a report on each side.

It has since run on 263 real machines (2,000 robots), and on 51 under real power losses, a lost machine and a partition.
