# An export took every robot and tag for the input's

**Found by** testers, who are models, working a fleet by the manual.

**How it showed.** On a g2o fleet, `export` printed "5 landmarks" and wrote one. An added vehicle's `t` of 1,700,000,010 was exported as 3,400,000,010.
One survey with a Unix stamp made every vehicle's next shift 57 years late.

**Cause.** `add` came after the exports, which assumed that everything came from the input. An unknown tag was taken for the stand-in of a position prior, the input's start was added to every `t`,
and a further shift went on from the greatest `t` of any log.

**Fix.** Only the stand-ins that the input lists are left out, and the count is of what is written. A `t` that is already past the input's own start, on a clock that began over a day before, is on that clock.
A further shift goes on from the logs that the input fed.

**A wrong guess.** Leaving every added vehicle's `t` as posted would have been shorter. But the interface says that `t` counts from the shift's start, so a client that follows it would have been exported in 1970.

**Tests.** The first three in `tests/fleet/test_export_of_changed_fleets.py`.
