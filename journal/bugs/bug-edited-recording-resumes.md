# `up` resumed on a recording whose sigmas or ids had been corrected

**Found by** a tester of the operator's tools, a model. The robots kept the old sigmas, and after a wipe one was fed the new ones and stalled.

**Cause.** An input was compared with the logs by its values alone.

**Fix.** Whole measurements are compared but for `t`, and so are the lengths of two days.

**Wrong guess.** At first `t` was compared too. But 0.2.0 rounded Unix times otherwise, so its fleets would not have resumed.

**Test.** `test_no_fleet_resumes_on_an_edited_recording`. **Cost.** An older release's data set that is now read with other noise counts as read otherwise too.
