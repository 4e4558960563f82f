# N8: the end of a long dead end is over 1 cm off. Open

**Found by** the reader of the code, a model.

**How it shows.** One robot, one prior, 2 km of straight tunnel, no fault. Five of six seeds end 12 to 26 mm from the batch, and "settled". With nothing
summed, two of them end within 1.5 mm.

**Cause.** The first 300 m are stiff when they are driven, and so are summed. A sum's heading is right to a few thousandths of its sigma, which is 12 µrad
here, and the tunnel that is driven later is the lever. No one step loses that much.

| tried, on seeds 1 and 4 | at the end, mm |
| --- | --- |
| as it is | 24, 26 |
| sums rounded 4.5 bits finer | 15, 13 |
| joints that reach until a hold has faded to 1e-5, not 1e-3 | 12, 20 |
| both, for 6% more bytes in ten robots of `underfold` | 2.8, 6.4; but 13.6 on seed 5 |
| summing only under a sigma of 0.5 m, not 2.5 | 3.6, 1.6; but 10.6 on seed 5 |
| a joint that repeats less; fits to 0.01 mm | no change |

Each only moves the length at which it fails, and costs every fleet, so none was kept. The cure is to declare the sum void once the belief shows what hangs
from it, and to issue its path again raw. That loses whatever dead robots had in it.

**Test.** `test_the_end_of_a_long_dead_end_is_within_a_centimetre`, an expected failure.
