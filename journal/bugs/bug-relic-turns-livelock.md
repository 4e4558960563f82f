# Robots that waited for their turn to flood a relic kept each other waiting

**Found by** frozen case 7300101, after an unrelated change in how path is cut.

**How it showed.** At rest, every robot went from done to busy and back five times a second, and the fleet never settled.

**Cause.** A holder waits for its turn once the relic's owner says that it is done, and is not done itself meanwhile. Each robot held a relic
of another's, so each one's waiting took back the word that started the others' wait.

**Fix.** That word stands until the owner shares something new.

**Test.** Case 7300101 of `tests/virtual/test_search.py`.
