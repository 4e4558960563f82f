# A recording with a bulky extra field failed in mid-run

**Found by** a tester of the operator's tools, a model.

**How it showed.** One line had a scan of 2,500 beams. 0.3.0 ran the recording. Now the robot refused that line, and a further shift was left
with half a day that could be neither finished nor fed again.

**Cause.** The fix for dropped extra fields made the feeder post them, and a robot takes at most 16 KiB a measurement, nested 16 deep.

**Fix.** Whatever posts a source leaves out the extra fields of such a measurement, and opening the recording says so, with the line.
Robots and readers share one test of size and depth.

**Cost.** None. **Test.** `tests/formats/test_bulky_fields.py`.
