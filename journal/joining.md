# Vehicles that come and go

**The problem.** A robot heard only the addresses that it was started with. Three robots on one network, of which one was new and one had moved, heard nobody and said "settled" with no reason. `up` could add no robot.

## Whose address is it?

| option | result |
| --- | --- |
| take the address of any sealed datagram, unless it is a greeting and the link works | the first cure, and the three robots met. But a beacon is the same bytes every time, so once a link stalled, an old one from anywhere took the peer's address, even one that was named |
| change the address only in a handshake | not built. A vehicle that roams in mid-session would be deaf until the session closed, 30 s later |
| follow the newest fresh datagram, and challenge the new path, as QUIC does | not built. It needs a new message, since a datagram that was lost the first time is fresh when it comes again |
| **keep two sets of addresses** | chosen. A greeting *claims* an address, which gets only greetings. A fresh datagram *proves* one, which is added beside the others. The wire is unchanged |

The price is that after a move in mid-session, datagrams go to both addresses for 30 s. With claims counted as proofs, both tests of old datagrams fail.

A robot in a crowd beacons seldom, starts one handshake a second, and counts on the others to answer its beacon. That suits the air, where all hear each other, but not vehicles that name only one relay.
These are the seconds until all were joined to it, on perfect links:

| a claimed address gets | 20 vehicles | 40 | 100 |
| --- | --- | --- | --- |
| hellos alone | 21 | 51 | 140 |
| the usual beacons too | 8 | 17 | 41 |
| **and one beacon at once, for each new life** | 0.1 | 0.1 | 0.1 |

## Who is refused?

A beacon can be read without the key, so the status names the id that it claims, and its address. The list keeps 16 entries, as anybody can fill it. Another key and another release look alike, since both only fail the seal.
Answering such a sender, so that it could name the cause too, was set aside: a datagram with a forged source would then make a robot send to a third party. That robot names the peers that it misses instead.
Two robots with one id show as a beacon with the hearer's own id, or as a life that opens a session after it was displaced.

## Adding to a fleet

Spare slots, fixed at the start, would have left the relays unchanged, but every list of robots would then have had to hide them. So the relay enrols the robot as it runs. The addition is synced to `run.json` before the process starts, so
whatever it acknowledges is there when the fleet resumes. `run` refuses one, since its audit has no copy of what a client posts, and so does a fleet on several machines.

## The search

`--aim stations` puts radios into every kind of mine, lets every fault strike them, and has vehicles whose first measurement comes in mid-shift. It is an aim of its own, so no other seed draws anything new.
In its first 60 seeds, 19 failed because a relay's twin was not told that the relay had been asked, which was the search's own omission. Seed 30 was real: a second after joining with a false prior,
a vehicle's snapshot had rejected the prior, and `/v1/pose` still rested on it.
