# Closures at the mouth of a long side tunnel left its end centimetres off

**Found by** the lead, a model, while trying to break the fix of [closures at a stop](bug-parked-closures.md).

**How it showed.** Eight true closures lie where a robot leaves known tunnel for 300 m of new, whose end has a sigma of 2.3 m. Three of six seeds were 35 mm
off, and "settled". With a stop at the closures, seven of twelve were over 1 cm, and one 144 mm. With no closures it is 1 mm.

**Cause.** There were two. We found them by solving the batch, and multiplying each frozen force's error by its influence on the far tag, which gave the
map's error to a millimetre.

- The owner weighs the share S of the map's stiffness that its closures' terms leave out. It can only do so over tags that it has seen, and it took the peer's
  further tags to go rigidly with those. But the first tag of the side tunnel was just what the peer's pose leant on. The owner reckoned 0.7%, and it was 5 to 11%.
- After a stop, the robot's next sightings move the pose by a fifth of a closure's sigma, and every closure there errs the same way. That was weighed only where the
  map ends, and for each closure by itself.

**Fix.** The peer weighs the part that rests on tags which the ask doesn't name, with the same ledger and limit as the owner (`closures/burden.py`). At a stop the
move that is still to come counts as one more bend, everywhere, so a crowd there adds up and is promoted. For the few that are not, the joint to the new path passes on
the forces as the moved poses now bear them (`path/yielding.py`).

| 300 m lever | before | after |
| --- | --- | --- |
| eight closures at the mouth, 12 seeds, half with a stop | 145 mm | 9.5 mm |
| eight at a stop 2.5 m short of it, 9 seeds | 38 mm | 5.1 mm |
| one or two at a stop, the 7 worst of 42 runs | 9.6 mm | 8.9 mm |

**Cost.** In three shifts of `underfold` (16 robots, 4 minutes) the peer's rule promoted 5 of 4,678 closures, beside about 100 for other reasons. With 50 robots for 50 s, all on
new ground, 24 of 399 were promoted, against 4. No format changes.

**What is left.** A closure just under the limit still costs up to about 9 mm at such a lever, so several of them in a row could pass 1 cm. We have no seed that does.
The joint knows only its own path's half of the change in a force, which removes about half of the error.

**Wrong guesses.** We took the owner's 0.7% on trust, concluded that the limit of 1% was too loose, and found that 0.2% would promote a quarter of all closures. We then designed a
new kind of record, to add the missing Λ once a lever shows. None of that was needed. The tell was that the same closures were promoted when the other robot reported them.

**Tests.** The last three in `tests/engines/clustered/fleet/test_parked_closures.py`, which were 8 to 145 mm off. A test that eight closures at a stop are not promoted now has one closure.
