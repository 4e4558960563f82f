# A holder cuts one life's raw piece where another life has

**The problem.** Two lives of a robot cut the same raw path at different pins, and the robot dies or loses its log. Closures name the cuts of both, and a belief could use only one telling.
Schedules 47 and 90018 lost one and nine closures that had been in use, and so did one of 300 fresh schedules (18000232). With the engine of 0.5.0, no evidence shrank in the first two.

Printing each holder's records showed three shapes.

| schedule | the one telling | the other |
| --- | --- | --- |
| 47 | single steps and sightings up to pose 2, then a piece to 8 | pieces from 0 to 5 and from 5 to 8 |
| 90018 | terms, with a raw step between each two | raw pieces that begin with that same step, so none is wholly summed and none gives an exact stand-in |
| 18000232 | cuts at 44, 49 and 67 | cuts at 50 and 75 |

I had taken 90018 for pins inside a raw piece, as the earlier note did. That was only the choice that was left once the rough pins had been refused.

| option | result |
| --- | --- |
| a later life tells doubted path as its measurements | [Tried before](joining-two-tellings.md). Every such pose is then a variable on every robot |
| a conditional given both ends of the piece | Not built. A factor has room for one pose |
| choose between relics one by one, and not by the record | No change in 18000232, which needs pins of both tellings |
| take single steps off the front of a piece, by subtracting covariances | 47 and 90018 pass, within 0.6 mm. It can't take off a piece, so 18000232 still fails |
| **take off whatever record begins the piece, as an owner with a short log does** | All three pass |

The last uses `recovery/remainder.py`, which keeps the third-order terms. Each rest then begins the other life's next piece, so one pass along the path gives both tellings every cut.
`fullest` chooses once with the records and once with the rests, and takes the second only if it uses more, or needs no rough pin. `evidence/choosing.py` is unchanged.

**How exact it is.** In 36 drawn pairs of tellings among tags, in 2D and 3D, 16 gave pieces that covered the whole path. Those were within 0.3 mm of the batch, with at least 0.997 of its sigmas, after up to 292 subtractions.
In the others a greedy cover left a gap, probably since some cut was too far into a piece. A cut is made only where the piece's first pose still has a tenth of its hold, since rounding grows with the inverse square of that.
So a pin deep inside a long tagged piece gets no cut.

**Deep pins** lost their closures for that, in 12 of 12 draws with ordinary closures. Cutting there all the same, with the faded directions left as a hinge, passed the one test that we had. With three pins a life it left answers 195 m and 24 km off.
But so far in, a pose hangs from the tags and no longer from the piece's ends. The other life's pieces, which are cut at that pin, give its conditional on the tags, and that is used as a [rough pin](rough-pins.md).
Its guard had refused any pin inside a raw piece. It now counts the piece's ends among the pins that are near. None of the 12 draws loses a closure, and the worst is 0.3 mm off. Sharp closures there still stay out, and are listed.

In space that first version still lost closures or path in three of four draws. The dimension was only the trigger: pieces are shorter there, the two lives' records replaced each other in part, and the belief was made from relics.
The live pieces that give way to those are barred, and so were never offered as lenders of pins. Now they are, and none of eight draws loses anything. The worst is 0.8 mm and 0.24 mrad off.

**Cost.** Nothing is sent or stored. It runs only for a robot with an absent or rough pin, and with overlapping records by two lives. It then takes a second choice, and at most 500 subtractions, which are cached.

**Tests.** `tests/engines/clustered/test_recuts.py`, `test_so_are_cuts_deep_inside_a_long_piece_among_tags`, and cases 47 and 90018 of `tests/virtual/test_minorities.py`.
