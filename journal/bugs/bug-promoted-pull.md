# W26: one pose of the main job stayed 1.02 mrad off

**Found by** the operator's run of `underfold` on seed 731, by a model.

**How it showed.** All 400 robots had settled, and one pose of robot 288 was 1.02 mrad from the batch, for good.

**Tracing.** We took robot 288 and its five main partners out of that seed, and ran them in virtual time. That gave the same 1.02 mrad, at pose
10,520, and 0.72 on robot 12. The two turn together at a dead end, with one tag in view for 150 poses, and make 30 closures there. Four were
promoted, and the others agreed. Those two robots and 1,000 poses are enough to show it.

**Cause.** Agreed closures work out their forces among themselves, by their cavities. A promoted closure had no part in that. It dragged both
paths through its pins, and its neighbours, whose forces were frozen, didn't pull back. Where poses are loose that drag is a milliradian. The
rule for promotion allowed for the drag of a prior or of raw path, but not for that of its own promotions, which happen just where poses are loose.

**Fix.** A closure that is too strong for a term is agreed by letters all the same, and promoted afterwards. Both ends stay, so its neighbours'
forces allow for its pull, while its own force comes through its pins alone. The answer says whether the peer finds it too strong. A trusted
closure is promoted at once, as before, and asked about afterwards. After lost notes both kinds are asked about again.

| two robots of seed 731 | before | after |
| --- | --- | --- |
| the first 560 s | 0.85 mrad, 4.5 mm | 0.04 mrad, 0.5 mm |
| the turn alone, with a third of the closures trusted | 0.58 mrad | 0.09 mrad |

**Cost.** A strong closure now takes two letters and an end on each robot, and waits for its peer to be in reach, as any other does.

**What is left.** A closure within one robot, one with no common tags, a late prior and a sighting of a robot still pull unfelt. We tried to make that break a promise at this same turn, with 1 to 40
own closures (two grades), priors or sightings of the other robot, on time and late. The worst of 48 runs was 1.3 mm and 0.36 mrad, so we left it.

**Wrong guesses.** We expected a prior, since earlier heading errors were all beside one, and ran the first 190 s: 0.03 mrad. We then failed twice
to build the case by hand. With one tag in view every closure there was promoted, which is right; with sharp closures among ordinary ones the
error was only 0.2 mrad. It takes loose poses and stakes on both sides of the limit, so the test cuts the turn out of the main job.

**Tests.** `tests/engines/clustered/fleet/test_promoted_closures.py`.

**A bug in this fix.** At first every start asked again about any promoted closure that had no end. Those that never had one then gained a pull,
and a restart moved a pose by 0.24 mm; the audit of the crowded closures caught it. Now only a closure that its peer restates is asked about.

The restart has `test_a_closure_that_was_promoted_unasked_gains_no_pull_after_a_start`, on the bench. Our first tries, with lost notes, passed without the fix: a whole replay spares the same closures again, and only a replay of the end does not.
