# One closure's relic keeps out the finer cuts of raw path

**Found by** the fault search, in schedule 130318.

**How it showed.** Six closures between two living robots stayed out for good.

**Cause.** A closure to a dead robot was left only as a relic term, which rests on relic terms of its path. A choice without all the outdone relics lost that closure, so all of them stayed. That included raw pieces which had since been cut at the six pins.

**Tried, and undone.** `without_outdone` also chose without the outdone raw path alone, and kept the relic terms. All six closures were then used. But a settled robot had a moved tag 125 mm from the batch solution, which is worse.
That tag moved in the middle of one summed piece, and the judge gave a sound tag beside it two places. I did not find why the finer cuts bring that out. The change is three lines, and is worth trying again once that is mended.

With those three lines patched in, the 126 mm came back. Tags 5 and 8 were both disputed, and two adjoining terms each had the second place of one of them. A joint has one variable for each tag, so it probably can't suit both.
Without the patch, the same mine passed under seven subsets of the schedule's faults, so no test shows that error.

**Fix.** Those three lines are back, now that [the 126 mm](bug-joint-between-two-places.md) are mended. A closure's relic also [no longer needs the relic terms](bug-relics-go-before-their-closure.md) of its path.

**Test.** Case 130318 of `tests/virtual/test_minorities.py`.
