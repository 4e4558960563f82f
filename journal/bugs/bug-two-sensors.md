# A dead end with a rough and a sharp sensor ended 2 cm off

**Found by** a tester, a model.

**How it showed.** Two robots drive 400 m in the plane. Tags are seen with 15 cm and 0.03 rad, and one time in ten with 3 mm too. The end, whose sigma is 5 m, was 14 mm off, and "settled".
Three seeds of our own were 23, 17 and 5 mm off.

**Cause.** We compared each term's gradient at the batch solution with the true one. One term of 20 made 16 of the 23 mm. Its tree ran along both walls and joined them at the far end, through tags with no
sharp sighting. Later evidence moved one of those by 4 cm, and the sharp ones were bent by the square of that. The limits on summing look at each tag's sigma, and not at what the tree does with it.

**Fix.** The owner tries each piece's term as it tries a raw one. It moves the tags by a sigma, given all that it knows, and compares the table's gradient with the true one (`path/kinks.py`).
The gap would turn the tunnel by some share of the piece's own sigma in that turn, and in nine drives the far end was off by about that share of its sigma. The piece stays raw if the share is over
0.003, which is 8 mm in 2.5 m, and the turn is over 12 µrad. Four seeds are then within 0.3 mm.

| | typical piece | worst | stay raw |
| --- | --- | --- | --- |
| this mine | 0.015 sigma, 90 µrad | 0.08 sigma, 400 µrad | nearly all |
| one even sensor, a tag every 2 m, steps of 25 cm | 0.004 sigma, 12 µrad | 0.009 sigma | some |
| `levels`, seed 55016 | a sixth of the limit | ten times the limit | 4 of 72 |
| `underfold`, 6 robots on new ground | a tenth of the limit | a quarter | none of 82 |

The second row was a find of its own. Its dead end of 500 m was 10.4 mm off, and is now 3.8 mm.

**What failed.**

- The tree's own curvature, with no second fit, rates an honest bend of the whole piece as badly as a kink.
- The whole length of the gap, in sigmas, grows with the number of tags. It kept ordinary tunnels raw that were 0.2 mm off.
- Four trials rated one piece at a quarter of its error, and that seed ended 19 mm off. Now 32 follow, unless the four are far under the limit.
- The share alone kept a tenth of the first pieces in the fault search's small mines raw. Two planted bugs then had no sum to show in, and seed 6955 met [an open bug of raw path](bug-pin-in-a-lost-piece.md).
  A share of 0.01 avoided that, but left this mine up to 9.5 mm off. The turn in radians tells the two apart: it is at most 10 µrad in that seed.
- The share was 0.004 at first, and the figures above were taken so. The rough gyro's mine of `test_summed_beside_raw.py` then ended 2.3 mm off, over its limit of 2. It is 1.5 mm off with no trial,
  and 1.3 with any share from 0.002 to 0.0035.

**Cost.** 3 ms of CPU for each piece in the plane and 7 ms in space, once in 15 s; 15 and 45 ms more for one near the limit. This mine sends 1.5 times the bytes, and the second as many as before.
Raw pieces are [tried again](../retiring-path.md) as sums come to know their tags, and space now allows [twice the share](../fast-path.md).

**Left.** A tree that never parts neighbours would let such path be summed. Joints are not tried. The worst that we met was 0.02 sigma off, or 1.4 mm, and a trial would have passed it.

**Tests.** `tests/engines/clustered/fleet/test_kinks.py`, and under `-m long`, `test_a_dead_end_is_within_a_centimetre_though_a_few_sightings_are_far_sharper_than_the_rest`.
