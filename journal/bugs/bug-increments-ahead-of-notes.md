# N14: increments left while the disk refused their notes

**Found by** a reviewer of the code, a model, by reading. No wrong answer was shown.

**Cause.** When notes that must be synced were refused, only letters were held back. A robot's increments go to another file,
which may still take them, so a sum could gain a term whose address, and whose copy for a recall, were nowhere on the disk.

**Fix.** The robot keeps increments back, in order, until the notes are synced. The custodian sees that as a full disk.

**Not changed.** Flooded terms still leave. They are the only way for a robot with a full disk to share what it has
acknowledged, and a record is replaced, never added. A test kills such a robot, lets it issue the same measurements again while
cut off, and finds them counted once. It passed before the fix too.

**Test.** `tests/engines/clustered/fleet/test_unwritten_notes.py`. **Cost.** None on a disk with room.
