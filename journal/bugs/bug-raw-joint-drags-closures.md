# A joint that is issued again raw drags the closures beside it

**Found in** schedule 130077, once: a settled pose was 1.3 mrad off. The seed passed after other changes, and the known issues kept the figure with no test.

**How it was found again.** The only note was that a joint had been issued again raw after the closures beside it were agreed. A lost archive or an old disk, in a convoy with 400 closures, gave no raw joint and no error.
So I made that state directly: the custodian dies between two pieces, their joint goes to a boundary, and the boundary is declared void. Four of six drives got a raw joint, and their headings went from 0.06 mrad or less to 0.16, 0.32, 0.34 and 1.74, all "settled".

**Cause.** I suspected the pins' conditionals, which take a little off their variance for the closures' stiffness. Without that it was still 1.68 mrad. With no [drags](../dragged-closures.md) it was 0.15.
A drag is how far a pin is from where the tags and the forces alone would put it, in a window that stops where summed path does. But these ends were made when the joint was summed, so their places already have the path beyond it.
The window now stopped at the joint, and so the pull of that path was taken for a drag, and counted twice.

| option | why not |
| --- | --- |
| always look across raw path | An end that was made beside raw path does not have its pull, so there the drag is real |
| go by the seqs that this life knows to be lost | A restart forgets them, and the next look would bring the error back |
| make the ends again | Their terms are in sums, and can't be taken back |
| **ask the ends** | An end's slope is a root of its pose's spread, in the window that made it. That spread is several times larger at the end of a window than inside one |

**Fix.** Where a window stops at a pin with path beyond, the nearest end that has a term says which of the two windows it came from. The worst of those drives is now 0.15 mrad off. Nothing is sent or kept, and the second window is fitted only beside such a pin.

**The map that was 62 mm off,** in the same line of the known issues, is another thing. It is raw path that hangs from a pose at the end of an old disk, 150 poses after its prior. Eight draws of that were 8 to 85 mm from the batch solution, and at most 1.1 of their own sigmas.
The robot says `stalled`, now also when that disk's robot is out of reach. It is [a limit](../limits.md): two logs give the tags the same shape to 0.1 mm, and need them 3 cm apart.

**Tests.** `test_a_joint_that_is_issued_again_raw_drags_nothing`; and `test_there_two_worlds_give_the_tags_one_shape_and_need_places_centimetres_apart`, with the test before it.
