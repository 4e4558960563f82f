# Odometry from keyframes is never summed, and a small fleet soon falls behind

**Found by** the lead developer, a model, with `benchmarks.small_fleets`. All 9 of 90 fleets that took over 60 s of CPU had keyframes. A [converter](../keyframes-as-steps.md) now avoids it. **It is open** for a log that is posted as it was measured.

**Cause.** The path is a chain, and a step from a keyframe is no link of one. So each pose opens a run of its own, and each step is flooded as a doubtful single. That is 1.6 to 3 records a pose, for good, and every solve has every pose.
Under a profiler on a busy machine, seeds 1062 and 1080 took 25 and 11 ms to issue a pose, and a solve of three robots took 2 s after 24 s at 50 Hz. Each solve also drafts the unissued poses again.

No one part is the cause. The look back for failed tilts took a fifth of the first run, since the store keeps 8 blocks in memory however small. The calibration's look back took an eighth of both.

**Not built.**

- Turning such steps into a chain, by the differences between them, gives steps whose noise is correlated. A chain can't state that, so the answer would not be the batch solution.
- The exact cure is a chain of the keyframes alone, with each other pose eliminated into a factor between its keyframe and its tags. The fit, the screening, the pins and the answers all take every pose to be in the chain, so all would change.

**Test.** `test_steps_from_keyframes_leave_few_records`, an expected failure without the converter.
