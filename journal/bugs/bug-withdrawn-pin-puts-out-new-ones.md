# A withdrawn pin puts out the new pins before it

**Found by** two tests of an upgrade from 0.2, once other changes had altered their timing.

**How it showed.** Three living robots stalled for good, with four closures that they could not place.

**Cause.** An owner withdrew a pin, and then made two new ones before it. Holders kept the withdrawn conditional as a relic, since the relic of the next pin was given it. They drop such a chain once that next pin has a live
conditional whose path is in a sum, and this path was in flooded terms. The relic knew nothing of the new pins, so those waited for it to be replaced, which it never was.

**Fix.** Where a pin is absent or rough, a holder chooses again without that robot's relic conditionals that are in use, and takes that choice if it uses more, or as much with no rough pin.

**Tests.** `test_however_strong_they_were_the_new_sums_are_right` and `test_an_owner_may_die_at_any_point`.
