# L4: a forked child deleted a running `Fleet`'s disks

**Found by** the clients' tester, a model. A child of `os.fork()` ended by `sys.exit`, and the fleet's temporary folder was gone.

**Cause.** The child inherited two finalizers, the `Fleet`'s and its `TemporaryDirectory`'s, and the `with` block.

**Fix.** The folder has no finalizer of its own, and a hook disowns every `Fleet` in a forked child. It also closes the child's end
of the pipe, which had kept a fleet alive after its program was killed.

**Test.** `tests/fleet/test_identity.py::test_a_forked_child_leaves_a_fleet_alone`. **Cost:** none.

On the way: `wait_until_settled` returned when every robot was dead. It now times out, and says so.
