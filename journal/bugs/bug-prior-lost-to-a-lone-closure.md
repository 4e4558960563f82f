# Seed 8220071: a true prior was lost to a closure that was then rejected too

**Found by** the fault search.

**How it showed.** Three robots, no fault that mattered. Robot 2's true prior was rejected, and its path was in a local frame.

**Cause.** A warm selection had one closure as the only other link to that robot, and the prior failed by it. The last step of a growth leaves out a
closure that nothing confirms. That came after the step which takes back the priors that are left between two frames, so both ended out.

**Wrong guess.** The journal had it down as a gate's false alarm. The prior had no χ² at all, and a selection from nothing kept it.

**Fix.** Those two steps alternate until neither changes anything (`Growth.finish`). A warm selection gives way to a cold one there.

**Cost.** None measured.

**Test.** The frozen schedule `8220071`.
