# Relic terms are dropped just before the closure that rests on them

**Found by** schedule 130160, played at a radio loss of 0.11.

**How it showed.** Two closures from a healthy robot to a dead one were lost for good, and both survivors said "settled".

**Cause.** A tag had moved, so the owner issued its flooded terms again as raw path, and withdrew them one by one. A holder dropped the first relics, since raw path had replaced them. The closures' terms were still live, and rested on those. When they became relics 0.4 s later, nothing could use them, and their owner could not agree them again.

**Fix.** An owner's relics stay while one of its live closures' terms is out, and its live terms need a relic.

**Still open** where no peer has heard the first terms before they are withdrawn, as at that schedule's own loss. Only the owner could keep them then, and it keeps no relics of its own terms.

**Test.** `test_relics_stay_for_a_closures_term_that_is_withdrawn_just_after_them`.
