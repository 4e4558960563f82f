# A rough gyro's drift was taken for a twin tag, and could stop the robot

**Found by** a fixer, a model, in an honest mine of the lead's with 4 mrad of noise a step.

**How it showed.** A pin's conditional left out 222 of 801 true sightings. When its closures' forces changed, the engine raised a `ValueError`.

**Cause.** A tag that odometry puts at two spots was kept at only one, unless the fit was quiet. With a rough gyro tags do jump between visits, and no fit is quiet, since that test
expects a step to hide most of its residual. And a conditional is made from a wide window, but made again from a narrow one, which had tags that the wide one had dropped.

**Fix.** The two spots are one tag if parting them explains next to nothing. A conditional that is made again uses only the tags that it names, which also holds for real twins.

**Cost.** One more fit where a tag jumps.

**Test.** `tests/engines/clustered/fleet/test_summed_beside_raw.py`. No test has a real twin that only the wide window shows.

**It came back in `deep`,** where a settled pose was 7.6 mm and 1.7 mrad off among raw closures. I first blamed the conditionals' linearisation, since the closures move those pins by 0.3 m and 80 mrad.
But the error along the path was a sawtooth, and the conditionals under each tooth named one tag where their neighbours named four. The vehicle had stood for 70 s by one tag, and its gyro's bias had turned
it by 0.2 rad. On its way back, six tags were 2 to 10 m from their first spots. Parting them explained a χ² of about 100, and whether the fit was quiet depended on the window's edge.
Now both fits are first credited with what likely errors of calibration explain. Tests: the same file, and `tests/virtual/test_settled_in_deep.py`.
