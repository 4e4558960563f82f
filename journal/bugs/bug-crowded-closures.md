# W12, W27: true closures left the map centimetres off, and "settled"

**Found by** the maps' tester (2,000 closures on 50 m) and by an outside check of 100 robots (14 mm at the tip of a dead end), both models.

**How it showed.** Two robots drive one tunnel, one behind the other, and one names the other in true closures. In virtual time, over five
seeds, 1,500 closures on 50 m left the map up to 13.8 mm off. With 120 closures between poses up to 8 m apart, in the first 45 m of a dead
end, its tip was up to 43 mm off at 120 m. Forty such closures, scattered over 300 m, gave 15.8 mm.

**Cause.** A closure's term has η alone. It lacks Λ = HᵀN⁻¹H, where H is the difference of the two poses' gains on the tags. If the closures on
one bend omit a share S of what the map knows of it, all that hangs from there ends off by about S of its own sigma. The rule for promotion
looked at each end's gain by itself, and capped a crowd at eight closures. But two poses at one spot have nearly the same gain, so H is near
zero, and two that are 8 m apart don't. Neither end can tell which from its own path.

**Fix.** An answer carries the peer's gain, coarsely. The owner forms H, adds up Λ over its closures in that window, and promotes a closure if
S along its bend is over 0.01 (`closures/burden.py`). That keeps the error near 1% of a sigma.

| shift | S: median, 99th percentile | before | after | promoted before, after |
| --- | --- | --- | --- | --- |
| 120 long closures at a dead end's mouth, 120 m, seed 6 | 0.046, 0.098 | 43.3 mm | 0.3 mm | 16, 118 |
| the same, 300 m, six seeds | 0.05 to 0.08, 0.17 | | at most 3.9 mm | 110 to 119 after |
| 40 long closures over 300 m, eight seeds | 0.006, 0.04 | 15.8 mm (seed 1) | at most 4.0 mm | 0 (seed 1), 13 to 19 |
| 1,500 on 50 m, seed 2 | 0.15, 0.52 | 13.8 mm | 1.8 mm | 54, 1,451 |
| `underfold`, 12 robots for 2 minutes, two seeds | 0.002, 0.008 | 0.7 mm | | nearly none is over |
| `dense-closures`, 8 robots for 90 s | 0.003, 0.023 | | 0.6 mm | 109 of about 1,100 after |

**Cost.** A lone answer grows from 25 to about 39 bytes, and the letters' format changes. A crowd is now mostly raw, and the dead end sends 78 kB,
against 46. Posted at once, 2,000 closures first took 13 s of letters and then 15 s of records, and missed the 30 s on real processes. So the
owner guesses H from its own path at the named place, and once the peer has answered its first burst, promotes without a letter what is five
times over. Doing so before any answer also promoted a false closure, and a whole crowd to a silent peer. The 2,000 now settle in 19 s on real processes.

**What is left.** The limit is a share of a sigma, and not a length, since the path that will hang from a bend has not been driven yet. A tip
with a sigma of a metre or more, behind many bends that are all just under the limit, could still pass 1 cm. An owner counts only its own
closures, and forgets them when it restarts.

**Wrong guesses.**

- *Add up the ends' own stakes, with no cap.* That gave 0.05 where the map was wrong, and 0.04 to 0.4 in `underfold`, where it is right.
- *Estimate Λ from the force,* since η ηᵀ is Λ on average, and it needs no bytes. With a limit of 0.03 it passed our first five seeds. The
  sixth was 36 mm off, and 47 mm at 300 m: a closure whose noise happens to be small leaves out just as much Λ. With 0.01 it still gave 9.9 mm.
  More seeds and a longer lever found this; the bug's own script did not.
- *Send the gains as they are beside a prior.* A pinned pose has no gain on the tags, so a lone closure at a prior looked strong. Both ends
  now use the gains that they would have with no pins.
- *Put Λ in the term.* It had been [built twice](../promotion.md), for a factor of two.
- Our first rebuild of the dead end had closures within 2 m, and was only 1 mm off. That was the hint that distance matters, not number.

**Tests.** `test_a_crowd_of_closures_reaches_the_batch_solution` and `test_long_closures_at_the_mouth_of_a_dead_end_leave_its_tip_right`, in
`tests/engines/clustered/fleet/test_crowded_closures.py`.
