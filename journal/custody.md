# Custody of a sum

## The problem

A sum hides which term brought what. If two robots each add the same term to their copy, or add different terms
under one version, nothing can take it out again. Evidence counted twice is the worst fault that this project can
have, so the rule for who may add had to hold under crashes, wipes, old disks and partitions.

## Options

| option | why not |
| --- | --- |
| Anyone adds, and sums merge by their ranges | Two sums that share some terms can be neither added nor subtracted. |
| One custodian, with takeover after a timeout | A partition looks like a death. Both sides then continue one sum, and the fork must be found and undone. |
| A lease, or a vote | It needs a majority, and a fleet in 20 fragments has none. |
| **The custodian is one life of one robot, and nobody takes over** | Chosen. |

A life keeps its versions in memory, so it can't fork a sum, whatever its disk says later. When it ends, its sums
stay as they are, and others open new ones. Custody moves only by the custodian's own increment.

The owner addresses each term to one sum, for good, and writes that down before the letter leaves. So a resent term
meets the same sum, which refuses seqs that it has. As a last defence, every robot passes all that it believes through
one set of ranges, which refuses any measurement twice. A sum that overlaps a better one is skipped whole, and the
owners issue what is missing again. That happens only after a lost disk.

The cost is rivals. After a partition each fragment has its own sums for the same tunnels, and all must be sent.

## When a custodian doesn't answer

The term is flooded as a raw record, and withdrawn once a sum has it. A dead custodian so costs bytes, and never
evidence.

At first that happened after 7 s. With 400 robots at 2.5 times real speed on 32 cores, custodians fell behind, every
term was flooded, the flood took more CPU, and the fleet never recovered. The wait is now 18 s, and it counts only
while no neighbour is ahead. A custodian that is out of reach isn't waited for at all.

## Not solved

An owner can't take a term back, though beliefs can [take one out](receipts.md) for another telling. A wiped robot that is given other measurements under its old seqs can't replace the old
ones.
