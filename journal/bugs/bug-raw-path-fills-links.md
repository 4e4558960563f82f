# Raw path fills the links of `deep`, and of 50 robots with one prior. Open

**Found** in the project's own runs.

**Cause.** Path in a local frame or an untagged tunnel stays raw. Each closure cuts a raw piece at both its ends, and the new pieces are flooded, at about 310 B each in the plane.
Between 40 and 70 s, 50 robots with one prior publish 111 kbps of records, on links of 100. Six vehicles of `deep` publish as much as would be 298 kbps for its hundred.

**Tried.** Only the CPU: reviewing relics took a fifth of it in both, and [now has a bounded rate](../throngs.md). That changes no byte, and neither fleet's settling was measured again.
Summing such path would cure the bytes, but left [floppy maps](../floppy-maps.md) up to 31 mm off.

**Test.** `test_a_fleets_records_fit_through_a_link`, with `-m long`, an expected failure.
