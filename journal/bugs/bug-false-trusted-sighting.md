# A false `trusted` sighting left a "settled" map 0.2 m from the batch

**Found by** a tester of real use, a model.

**Cause.** Where the piece has other sightings of the tag that was misread, its owner sees the misfit and sends them singly: six such cases ended within 2 mm. Where it has
none, the piece looks clean. The map then bends it by a χ² of 10⁵, which its third-order expansion doesn't hold: two cases ended 0.2 and 0.7 m off.

**Guard.** A robot whose belief bends a trusted piece by over 10⁴ says `stalled`, and names the cause. The cases that were right reached 2,400.

**Not tried.** A fix needs the owner to issue that piece again, step by step, once a belief shows it so bent. Sending every tag that a piece sees only once singly would cut up the public landmark sets.

Flagging a trusted sighting at another tag's spot, and issuing its piece step by step, would mend only that piece. The force goes round the whole loop between the two tags, through sums and peers' pieces too.

**Tests.** `tests/outliers/test_open_verdicts.py`: one for the guard, and an expected failure for the batch.

**Since then.** [Trust ends at 100 sigma](../limits-of-trust.md), and the tests are in `tests/outliers/test_trust.py`.
