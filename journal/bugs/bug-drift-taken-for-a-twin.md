# A rough gyro's drift was taken for a twin tag, and could stop the robot

**Found by** a fixer, a model, in an honest mine of the lead's with 4 mrad of noise a step.

**How it showed.** A pin's conditional left out 222 of 801 true sightings. When its closures' forces changed, the engine raised a `ValueError`.

**Cause.** A tag that odometry puts at two spots was kept at only one, unless the fit was quiet. With a rough gyro tags do jump between visits, and no fit is quiet, since that test
expects a step to hide most of its residual. And a conditional is made from a wide window, but made again from a narrow one, which had tags that the wide one had dropped.

**Fix.** The two spots are one tag if parting them explains next to nothing. A conditional that is made again uses only the tags that it names, which also holds for real twins.

**Cost.** One more fit where a tag jumps.

**Test.** `tests/engines/clustered/fleet/test_summed_beside_raw.py`. No test has a real twin that only the wide window shows.
