# One closure's relic keeps out the finer cuts of raw path

**Found by** the fault search, in schedule 130318.

**How it showed.** Six closures between two living robots stayed out for good.

**Cause.** A closure to a dead robot was left only as a relic term, which rests on relic terms of its path. A choice without all the outdone relics lost that closure, so all of them stayed. That included raw pieces which had since been cut at the six pins.

**Fix.** `evidence/outdone.py` also tries without the outdone raw path alone.

**Test.** Case 130318 of `tests/virtual/test_minorities.py`. It now gets as far as another bug: a tag moved in the middle of one piece, and the judge gives a sound tag beside it two places.
