# An upgrade floods all raw path again if the camera is slightly late

**Found by** a tester, a model, on real processes. It came with the [fix for unscreened readings](bug-upgrade-keeps-unscreened-readings.md).

**How it showed.** Under 0.5.0 a 3D vehicle with no prior drove for 15 minutes, and its sightings came 0.15 s late. It and its peer settled, and were upgraded.
On a busy machine its first pose took 48 s, and settling took 153 s. It used 94 s of CPU, and the two sent 740 kB, which fills the link for a minute. No sighting was rejected.
Before that fix the same folders settled in 8 s, with 5 s of CPU and 2.5 kB.

**Cause.** `stragglers` suspects every reading that was posted after the step from its pose. Here that is all of them, so one step screens and states every raw piece again.

**Fix.** A reading is suspected only if a cut could have come first: it was stored 30 poses or 1.25 s after its pose. A piece is stated again only if a verdict changes.

**Limits.** A camera that was always later than that still has its raw path screened once more, though not flooded. A shorter pause, which only a client that posts several times a second can make, is not seen.

**Test.** `test_an_upgrade_does_not_state_sound_raw_path_again`.
