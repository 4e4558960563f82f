# An upgrade floods all raw path again if the camera is slightly late

**Found by** a tester, a model, on real processes. It came with the [fix for unscreened readings](bug-upgrade-keeps-unscreened-readings.md).

**How it showed.** Under 0.5.0 a 3D vehicle with no prior drove for 15 minutes, and its sightings came 0.15 s late. It and its peer settled, and were upgraded.
On a busy machine its first pose took 48 s, and settling took 153 s. It used 94 s of CPU, and the two sent 740 kB, which fills the link for a minute. No sighting was rejected.
Before that fix the same folders settled in 8 s, with 5 s of CPU and 2.5 kB.

**Cause.** `stragglers` suspects every reading that was posted after the step from its pose. Here that is all of them, so one step screens and states every raw piece again.

**Open.** `test_an_upgrade_does_not_state_sound_raw_path_again` is an expected failure.
