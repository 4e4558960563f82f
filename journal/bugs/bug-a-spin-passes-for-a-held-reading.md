# Wheels that spin made true readings pass for held ones

**Found by** a tester, a model, with the unchanged programs. It came with [the fix for held readings](bug-held-fixes-and-steps.md).

**How it showed.** A vehicle bogged down among tags for 6 s, while its wheels kept their speed. Its position fixes were rounded, so they repeated. The false steps were rejected, and so were 14 true fixes.
A camera that works out positions from whole steps of range and bearing lost 44 true sightings in the same way, and half of the false steps were kept. Before that fix, neither drive lost a true measurement. No error bar missed the truth.

**Cause.** Equal readings count as held if the steps carry them apart, and the wheels do not halt among them. Here the steps are false. Sightings must also show noise in fine digits, but such positions have those.
The first different reading would tell the two apart: after a hang it jumps by what the wheels counted, and after a spin it does not.

**Fix.** A run of equal sightings stays in if the next different one goes on from it. A fix is judged as it comes, so there the earlier fixes must show noise against the steps, in digits finer than a tenth of their sigma.
Ten drives with such a camera lose no sighting, and those with rounded fixes are as they were. A receiver that holds a rounded or smooth fix is therefore not found.

**Test.** `test_and_keeps_its_rounded_fixes`.
