# K20 and K26: two closures' bugs that are open

Both are from the project's own records. Their tests, in `tests/engines/clustered/closures/test_closures.py`, are expected to fail.

## K20: lost notes, and a dead peer

A robot's own poses lose the forces of its closures with that peer, and can be just over 1 mrad off. Only the two ends' notes hold a force. The
term is added into a sum, and can't be taken out again; the measurement is in the log, but the pose that it names died with the peer. So no
work after the loss can find the force. A fix has to keep a third copy beforehand, such as the answer in the owner's log. That is not built.

Test: `test_forces_are_found_again_after_lost_notes_though_the_peer_is_dead`.

## K26: two kinds of robot that are blind to each other's tags

A closure whose ends have no tag in common, where they should have, is rejected once either robot has had any closure borne out. Between two
kinds of robot that rejects true ones.

Two ways were weighed, and neither was built. Asking that *this pair* has had one borne out is a line of code, but the main job's false
closures name strangers, so about 150 a minute would be flooded raw for good, each with two pins. Asking the map whether the two sets of tags are
far apart is right, but a robot's last solve is up to two minutes old, and lacks the tags of new ground. The next thing to try is to keep such
an ask waiting until a solve has both sets.

Test: `test_they_do_so_too_when_each_has_a_peer_of_its_own_kind`.
