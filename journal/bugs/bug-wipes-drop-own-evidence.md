# W17: after wipes, a robot's answers lacked 15 s of its own path

**Found by** the tester of everyday use, a model.

**How it showed.** In a further shift with wipes and a moved tag, answers lacked the robot's new prior and 326 measurements, but gave
their poses.

**Cause.** Not the wipe. A term with no joint was flooded at once, as a backlog's is. At the next step it clashed with a peer's
flooded term and was given up, just before `Losses` looked. So `Losses` had never seen it covered, while the path went on taking it
for summed. Only terms with a joint were owed from the start.

**Fix.** Every term is owed from the moment that it is made.

**Wrong guesses.** A spoilt sum, and a conditional that waits during a replay. Twenty schedules of wipes in one shift showed nothing. The
logs of the real run, replayed in virtual time, failed on 1 seed of 24.

**Cost.** None.

**Test.** `tests/engines/clustered/fleet/test_clashing_first_term.py`.
