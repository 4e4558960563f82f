# A restart after half a contact loses evidence

**Found by** the author of the [standby copy](../joining-two-tellings.md), as its known gap.

**How it showed.** A contact ended between a second life's sum and its receipts. The holder answered from its copy until it restarted, and then lacked 4,768 measurements that it had used.

**Cause.** The copy was only in memory, and the archive has only the newest version of each sum.

**Fix.** The copy goes into the notes whole: sums, receipts, records, relics and unsent terms. A start rebuilds it when a belief first lacks what the note had used, and the first whole belief deletes it.

| option | result |
| --- | --- |
| note only the names of the sums in use, and leave out the others | Not built. It does nothing for a sum that has grown |
| note only the differences from the archive | Not built. They change with each increment, and after a power loss the two files may be of different moments |
| note the copy once the robot is alone, and a solve has shown the loss | It passed the first test. But a kill can itself end a contact, and a robot that drives solves only now and then |
| **note it in the first step in which a further sum or term is displaced, or the copy is in use** | It passes both tests |

**Cost.** While two tellings meet, each holder encodes and syncs all that it holds, at most once for each solve. That was not timed at full size. No datagram changes.

**Not covered.** A kill between the archive's write and the next step. A robot that has not solved in this life has no copy to note.

**Tests.** `test_nor_does_a_restart_after_half_a_contact_cost_anything` and `test_nor_does_a_kill_that_itself_ends_the_contact_before_any_solve`. The helper that plays a contact had thrown away the engine's notes, and now writes them.
