# After a fleet's folders had moved, a machine that lost its own was turned away

**Found by** a tester of the operator's tools, a model.

**Cause.** A machine claims its place by its folder's path, and the others knew only the path of its first start.

**Fix.** Each roll call carries the present path's hash, and the seats accept that too.

**Left.** They keep it in memory. If all of them restart while the machine is away, it must use its first path.

**Test.** The last in `tests/fleet/test_changed_folders.py`. **Cost.** None.
