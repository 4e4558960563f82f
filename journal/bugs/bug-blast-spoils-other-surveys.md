# A blast moves a scenario's wrong survey to another tag

**Found by** a tester, a model. A drawn tunnel with `outliers.wrong_surveys` = 1 grows from 300 to 360 m. Two old tags' surveys change by over 2 m, so
the two days together have two wrong surveys, each with a true rival.

**Cause.** `Tags._spoil_surveys` draws from a permutation of all surveyed tags, and not by id as their other errors are drawn.

**Fix.** In a drawn mine, each surveyed tag tosses a coin by its id, and the first losers along the tunnels are spoilt, by errors that also go by id.
So wrong surveys now lie early in the file. A new survey that comes before one can still take its place: a fixed count can't be stable under every edit without a memory.
`tags.along` = `"headings"` keeps the old draw, and stored fleets resume with it.

**Test.** `test_a_longer_tunnel_changes_no_old_survey`.
