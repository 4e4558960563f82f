# K20: lost notes and a dead peer cost a robot its closures' forces

**Found in** the project's own records.

**How it shows.** A robot's own poses lose the forces of its closures with that peer, and can be just over 1 mrad off. The map is right.

The tester of the core under faults, a model, showed that it takes less and costs more: a wiped robot that is fed again while the peer is merely out of range was up to 16 mm and 5.5 mrad off with rough sensors, and said "settled".

**Cause.** Only the two ends' notes hold a force. The term is added into a sum, and can't be taken out again. The measurement is in the log, but
the pose that it names died with the peer. So no work after the loss can find the force.

**What was weighed.** A fix has to keep a third copy beforehand. One on the robot's own disk would outlive lost notes, but not a wipe, which has the
same effect. One on every robot is a flooded record for each closure, 10,000 a minute in the main job, which the links can't carry. One on a third
robot only moves the bug to three faults. None is built.

**Fixed** since: see `keepers-of-ends.md`.

**Test.** `test_forces_are_found_again_after_lost_notes_though_the_peer_is_dead`.
