# A fleet that was short of cores made more work, and did not recover

**Found by** runs of the main job: [400 robots on 14 cores](../overload.md), and then [on 32](../cost-of-release-0-6.md), where an engine was 163 s behind at the stop.

**Method.** We timed about thirty stages in every real robot. A clock at 0.25 to 0.38 of real speed fits 400 robots on eight cores. Each figure is of one run on a busy machine.

## Five loops

| loop | how it showed | now |
| --- | --- | --- |
| The engine's thread was nicer than the radios' | With 400 robots on full cores, a step of 1.3 s of CPU took 65 s. The median engine was 4 s behind. All waited for the last, and waiting took half the cores | One thread, with the robot's own priority |
| A late post passed for the stop | A starved robot went to its hurried tempo 3 to 5 times a minute, and flushed short pieces | It measures how late it wakes, and expects posts six times that much later |
| A late answer passed for a dead link | Offers were sent again, and robots dropped out of reach | It tells its neighbours its true nap, and naps longer in mid-shift |
| A solve after a slow step drafted the whole backlog, which the step then issued again | Solves were as much of the recovery as the path itself | Solves that can wait do so after any slow step |
| Piled-up closures were weighed against sums that were minutes old | Five robots promoted 290 closures, where healthy ones promote 100. Those stay raw for good | They wait for the piled-up terms: 101 |

Four virtual robots that get a core once a second used to send 1.26 times the records, 1.22 times the increments and 1.69 times the letters of healthy ones. Each is now under 1.1, on four seeds.

`benchmarks/overload.py` gives 110 robots, which need over three cores, one core for three minutes. Before that they take about 30 ms a robot-second.

| two minutes after the cores came back | CPU, ms a robot-s | sums | raw records |
| --- | --- | --- | --- |
| with the middle three loops broken (by a mistake in the script, starved for 30 s more) | 49 | 181 | 731 |
| with the last too, and a starved engine on the prompt thread | 38 | 93 | 455 |

In the second run every engine had caught up within 30 s, and CPU was 33 ms after another half minute. Every map was answered, though one took 135 s. Up to four statuses of a round took over 30 s.
We blame the nicer thread, which held the interpreter, but did not run it again without.

**Niceness.** We first kept it, and moved an engine to the prompt thread after a slow step. That can't help the first slow step, which is the one that is stranded.
Side by side, 110 robots on four full cores settled in 36.6 s with that rule, and in 30.4 s with no niceness.

## Needless work

Whenever any sum was absorbed, a robot merged every sum's account again to list its own rejections. It also indexed all landmarks in most steps, and copied every robot's ranges for each relic.
Replaying what four of 400 robots were given in 100 s took 25.4 s under a profiler, and 19.9 s without those, with the same records and increments. Keeping the order of sums and pruning needs less often were not timed.
What is left is flat: of 47 ms a robot-second in minutes 2 and 3, the radio has 14, path 6, new increments 5, solves 4, and records, relics and closures 3 each. We did not compare with 0.4.2.

**Costs.** A robot that wakes late sees the real stop later, by up to 24 s. On full cores, acknowledgements were [20 ms slower](../overload.md#niceness) without niceness. After a step of over 15 s, closures wait for its terms.

**A regression,** found by a tester: after two freezes of 4.5 s, four robots settled in 29 s, where they had taken 5. The longer naps made the 16 wakes that a robot remembers last a minute.
Naps are now longer only while wakes are still late, and the engine is told when the allowance has shrunk.

**Not built.** Stopping the exchange's clock while the robot has no core would mend every timeout at once. But a robot that had been frozen would then take itself to be in sync.

**Tests.** `test_short_of_time.py`, and `test_in_a_crowd_an_engine_has_the_same_claim_to_a_core_as_the_radios`.
