# A robot was "settled" without its closure to a peer two hops away

**Found by** the fault search (seed 5173).

**Cause.** The peer had a new link to their common neighbour, and held back its list of links, since it seemed to have another way round. That way had gone silently. A link counts only if both ends list it, so for some seconds the peer was out of reach, and nothing was owed.

**Fix.** The neighbour's list did name the peer. A robot is now `catching_up` while anyone in reach lists a robot that is not.

**Not built.** Listing every new link at once. Lists go before all else, and are rationed for that reason.

**Test.** Case 5173 of `tests/virtual/test_search.py`. It failed before this round's changes, but another of them also moves its timing, so it doesn't single this fix out. `tests/engines/clustered/fleet/test_loose_ends.py` does.
