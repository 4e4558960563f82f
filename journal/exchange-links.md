# Sessions, pacing and letters

## Pacing at a rate that the robot isn't told

A link has a queue of 8 datagrams, 0.8 s at 100 kbps. A window alone would keep that queue full, in front of every ask
and letter. So the sender paces itself, and the receiver measures the rate from pairs sent back to back. Datagrams that
waited in a busy computer's socket look infinitely fast, so a reading is ignored within 15% of 100 kbps, and can
raise the rate only to three times the throughput really seen.

256 kB over 4 hops of 1,000 kbps with 5% loss (floor 2.0 s):

| | seconds |
| --- | --- |
| the sender keeps the estimate; the receiver, which sizes the asks, never learns it | 7.6 |
| the receiver keeps it, and caps each reading by throughput | 15.2 |
| the receiver keeps raw readings, and caps their median | 4.6 |

The second was meant as a fix and doubled the time: capped readings filled the median with old, low values.

The same record at 100 kbps (floor 20.5 s) takes 26.5 s at 5% loss, 44.5 s at 30% and 99.7 s at 50%.

## Telling loss from an outage

A stalled link hands its asks and letters to other neighbours, so a false stall makes copies. In three settling runs of
100 robots, links that were up stalled 145, 176 and 57 times. A datagram sent again could wait 0.6 s for its
acknowledgement, longer than the stall's threshold, so a single loss was enough. Asking for a quick answer after a loss
left 49, 40 and 20.

## Routing

Letters go by link state: each robot floods its list of links through the same streams as records, in a lane of its own.
The alternative, following the path by which the recipient's records came, was not built. It has no route to a robot
that is publishing nothing, and mends a broken path only at the owner's next record, up to 20 s later. Link state also
gives the connected group exactly. Recomputing distances from every neighbour took 0.2 ms per robot-second with 200
robots, and an idle link carries 50 bytes a second.

Copies made by retransmission would multiply along 59 hops, so at first a robot dropped any letter that it had seen,
and gave a new stamp to those that it turned back itself. That lost 9 conversations in one run (100 robots, seed 2) with no
queue overflowing: when routes change, a letter can pass a robot twice without anyone turning it back. Letters now count
their hops, and one that returns two or more hops older goes on. The same run lost none, nor did three with 400 robots.

A letter behind records waits for a full datagram and then rides in one, at 96 ms each. Sending a few letters in a
short datagram of their own, once measurements have stopped, finished them in 5.6 s instead of 7.2 s, and records took no
longer (20.5 s against 20.8).

## CPU

The aim was 6 ms per robot-second at full load; 400 robots in one process on a loaded machine take 9. A sampled profile
is flat, with no function above 7%. The cost follows datagrams and records, so the remaining lever is batching, which
costs delay (see `exchange-flooding.md`).
