# One misread id widened a path a thousand times

**Found by** a tester, a model, on real processes with 1% of ids misread.

**How it showed.** A settled robot's poses had sigmas of 15 m, where the batch has 15 mm, and no conflict was listed.

**Cause.** A rejected sighting after a tag's last true one counts as a witness of a slip, if the wheels could have been wrong by that much since. Over a long way they always could.

**Fix.** A sighting that odometry puts at another tag's spot is no witness. In the tester's two logs, replayed in virtual time, sigmas of 15 m and 25 m are gone.

**Test.** `test_an_id_that_is_read_at_another_tags_spot_is_no_slip`, whose third seed was 117 times too wide.
