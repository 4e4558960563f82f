# A keyed fleet's page had no secret on loopback

**Found by** a tester, a model.

**How it showed.** With a fleet key, any local user could still kill a robot through the live page.

**Cause.** The page asked whether the fleet listened beyond loopback, and not whether the user had given a key. The machine can't tell, since a fleet with no key makes one up for its datagrams. A first fix that asked the machine gave every fleet a secret.

**Fix.** `launch.py`, which knows what the user gave, decides.

**Left.** The control port of a fleet on loopback still takes faults from any local user, and an overheard token is enough beyond it.

**Test.** `tests/fleet/test_keyed_page.py`.
