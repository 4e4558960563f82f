# The robot's log

**Problem.** 400 robots write 70 measurements a second for 8 hours to one disk: 806 million measurements, or
115 GB at the 143 bytes that one takes as JSON. They must read back unchanged, extra fields included, and a
damaged log must never pass for a shorter one.

## What a row holds

Bytes a measurement, on odometry and sightings with full-precision noise (300 batches, before SQLite's overhead):

| | batches of 7 | batches of 35 |
| --- | --- | --- |
| the JSON | 150 | 150 |
| MessagePack of the same objects | 111 | 111 |
| JSON, default zlib | 48 | 35 |
| **JSON, deflate level 3 with a fixed dictionary** | 37 | 35 |

Packing took 23 µs for a batch of 7, the same as default zlib. The dictionary matters only for small batches,
and we expected more of it. It stays because a live robot's client may well post small ones.

Typed binary columns were not built. The two or three doubles of a value are 16 to 24 bytes by themselves, so
there is less than a factor of two to gain, and extra fields would need a second path. Keeping the posted text
makes "unchanged" true by construction, and makes most repeats a comparison of bytes.

## Checksums were not enough

A CRC on each row catches changed bytes, and consecutive `seq` ranges catch a missing row in the middle. Neither
sees a missing end. After a kill the newest rows are only in SQLite's write-ahead file, and SQLite reads a
damaged frame there as a torn write: it drops that frame and all after it, with no error. In
`test_a_damaged_write_ahead_file_does_not_shorten_the_log_silently`, one flipped byte loses acknowledged
measurements in just this way.

The length has to be known from outside the database. A second synced file would double the syncs, so
`log.mark` is written after the commit and never synced. It may lag, which only weakens the check for the last
moments before a power loss, and it can't lead, so it raises no false alarm.

## A repeat is an acknowledgement too

The fault search lost 15 of 130 acknowledged measurements this way: a kill between the write and the sync, a
restart that finds the batch in the operating system's cache, a retry that is acknowledged as a repeat without
any write, and then a power loss. We had assumed that whatever a restart can read is durable. A robot now syncs
the log's files when it starts, before it answers or publishes anything.

## Admission has to match the engine

At first a `start` on a known pose was let through as harmless. The clustered engine asserts that it can't
happen, so one such line would have stopped the robot at every later restart. It is refused now. Extra fields
have the same trap: the decoder's own depth limit depends on how deep the stack already is, so a body accepted on
arrival could fail when it is read back. Hence the explicit limit of 16.

## Left undone

A restart replays the whole log, because the engines rebuild their paths from it. The robot's own share is 2 to
3 µs a measurement, about 5 s at hour 8 by extrapolation, and the engine's comes on top.
