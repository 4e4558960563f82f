# A shift begins though the forces of a hand-over were not saved

**Found by** a tester, a model, on real processes. Two robots make 24 closures with no radio link, and one retires. During the meeting, writes to the other's `notes.sqlite` find no room, while
its archive can still be written. The shift begins, and there is room again, but that robot stays `stalled`: "its poses lack the forces of 22 closures". Its map is whole, and its poses were within 1.3 mm. With a sound disk it settles.

**Cause.** `Muster.run` holds the shift back only if a status says that something cannot be written, and here none does. The forces are only in memory, and go when the meeting ends. This is what
[an earlier fix](bug-hand-over-to-a-full-disk.md) left.

**Fix.** A robot whose notes are unwritten says `stalled`, as the manual says of a full disk, and so the meeting holds the shift back.

**Test.** `test_no_shift_begins_before_the_forces_are_on_the_disk`.
