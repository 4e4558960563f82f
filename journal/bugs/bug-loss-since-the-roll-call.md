# L12, K66: a loss within a second of a post was reported as saved

**Found by** the operator's tester, a model. A machine lost its power and a robot's disk, came back, and the run exited 0.

**Cause.** The only witnesses of an acknowledgement that outlived the machine were the seats, which hear of it at the next roll call.

**Fix.** In a `run` on several machines, a feeder syncs each receipt to `receipts/` before it counts, and a returning machine is held to those too.
If the seats remember a machine and it has no such folder, nobody can say what it had acknowledged: promise 1 is unchecked, and the exit code is 3.

**Not chosen.** Telling a seat before each receipt counts puts the network into every post, and stops the feed in a split.

**Left.** A whole folder that is put back to a copy from after the last roll call looks like a power cut at that moment.

**Test.** `test_a_loss_since_the_last_roll_call_is_not_called_saved`. It now demands "broken" where the receipts survive. **Cost.** One more sync a post, in such runs only.
