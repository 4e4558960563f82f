# An overheard token, or any local user, could kill and wipe a robot

**Found by** a model that read the code, and then shown on a fleet of one. The header of any status call also served for `POST /v1/faults`. On loopback the
control port asked for nothing, even with a key, and it told anyone the `fleet_id` that a fault must name.

**Cause.** One rule served calls that read and calls that destroy, and it took a fixed text for proof.

**Fix.** Faults and additions are orders (`fleet/orders.py`). With a key, an order answers a challenge that serves once, by an HMAC over the challenge, the
path and the body. With no key, the kernel is asked whose socket the caller's is, at the control port and at the live page.

**What was weighed.**

- A signed time in place of a challenge saves a call, but it trusts clocks, and the same wipe could be replayed within its window.
- A secret in `fleet.json` would work on any system. But that file would have to be unreadable to others, and planners of other users find the robots by it.
- `/proc/net/tcp` also names a socket's user, but it is read a page at a time, and can skip a line while 400 robots open and close sockets.

**What it costs.** A program that posts faults to a keyed fleet by itself must now answer the challenge. A token still lets its holder post measurements,
which destroys nothing.

**Test.** `tests/fleet/test_orders.py`.
