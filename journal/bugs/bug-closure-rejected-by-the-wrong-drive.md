# A closure that the wrong drive had rejected stayed rejected

**Found by** the developer, a model, in a new test. Two vehicles had one id. Three true closures to one were put to the other, which rejected them. After the rename they were still rejected.

**Cause.** A rejection is in a sum for good, unless its judge is cast out.

**Fix.** After a rename the owner floods its rejected closures to that id as measured. A belief uses one in spite of the rejection if it fits just one drive.
That takes the owner, since no other robot has the measurement. If it has died, they stay rejected. The map is right without them, and [no cheap cure is known](../limits.md).

**Test.** `test_two_drives.py`, the case `first-summed`.
