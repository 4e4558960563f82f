# K7: a moved tag's two places were believed as one

**Found by** the fault search.

**How it showed.** A tag that had moved by 1 m was 45 cm from either place, and not disputed.

**Cause.** A flooded term with needs is added to the tables that it rests on, with no test. Its owner makes that test and issues the path raw, but here it had died first.

**Fix.** Every belief makes the owner's test, and leaves the term out (`clashes.py`). Verdicts are kept until the sum gains a tag.

**Cost.** That term, and the dead robot's later terms that need it, leave the evidence. A term can't be split, so the only other way is the wrong map. The tag is not listed as disputed. Two flooded terms that clash only with each other are still added.

**Test.** `tests/engines/clustered/fleet/test_clashing_terms.py`.
