# Two folders that are used in turn skip a shift

**Found by** a tester, a model, on real processes.

**How it showed.** Under `up --robots 2`, Tuesday is `--from a --out b`, and Wednesday `--from b --out a --overwrite`. On Thursday, `--from a --out b` resumes Tuesday's fleet, with 412 of robot 0's 618 measurements.
Its client is then given Wednesday's `seq`s again, and Friday's `--overwrite` would delete their only copy. With `--overwrite` on Thursday, all 618 are there.

**Cause.** `Claim._resumed_source` compares the commands, but never looks whether the fleet in the `--from` folder has worked since.

**Fix.** If a log in the `--from` folder has grown since the shift began, the command could mean either folder. It is refused, and the message gives both ways on. At first that also locked out a shift that was stopped halfway, as a second tester showed. One with anything left to feed now resumes.

**Test.** `test_two_folders_that_are_used_in_turn_lose_no_shift`.
