# A machine that was upgraded alone got a cryptic refusal

**Found by** the operator's tester, a model, in a rolling upgrade from 0.3.0.

**How it showed.** The machine ended with "missing required field `fleet_id`".

**Cause.** The roll call never compared releases, and 0.3.0 merely failed to decode it. So nothing kept 0.4.0 out either, whose
robots' letters differ. And machine 0 does not give way to such an error, so it could start a shift of its own beside the rest.

**Fix.** Each call and answer names its release. A machine that meets another release as it starts ends, and says to stop the whole
fleet. **Cost:** no upgrade goes one machine at a time, even between releases that could work together.

**Test:** `tests/fleet/test_mixed_releases.py`.
