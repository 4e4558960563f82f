# Relic terms are dropped just before the closure that rests on them

**Found by** schedule 130160, played at a radio loss of 0.11.

**How it showed.** Two closures from a healthy robot to a dead one were lost for good, and both survivors said "settled".

**Cause.** A tag had moved, so the owner issued its flooded terms again as raw path, and withdrew them one by one. A holder dropped the first relics, since raw path had replaced them. The closures' terms were still live, and rested on those. When they became relics 0.4 s later, nothing could use them, and their owner could not agree them again.

**Fix.** An owner's relics stay while one of its live closures' terms is out, and its live terms need a relic.

**Where no peer had heard the terms** before they were withdrawn, as at that schedule's own loss, they were still lost, since an owner kept no relics of its own terms.

Keeping all of them made it worse. The relic terms of the path kept out its raw pieces, which had since been cut at new pins, and 18 closures stayed out.
So the owner keeps only its closures' terms, and such a relic may rest on raw path, as it always could at the peer's end. Raw pins near it lack its force, except in their owner's answers.

**Tests.** Case 130160 of `tests/virtual/test_minorities.py`, and `test_relics_stay_for_a_closures_term_that_is_withdrawn_just_after_them`.
