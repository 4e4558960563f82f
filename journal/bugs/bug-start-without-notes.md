# A robot that has lost its notes answers 503 until it has read its whole log. Open

**Found by** the fixer of [large posts](bug-silent-after-a-large-post.md), a model, by reading.

**How it shows.** The start takes as long as the engine needs for the log, which is a minute or two for a whole shift in 2D. The robot takes no posts
and relays nothing meanwhile.

**Cause.** All of the log was acknowledged, so every answer must hold it. The notes are where the path's poses are kept.

**Why what was tried for a killed post doesn't serve.** That leaves out only what was never acknowledged.

**Thought through, and not built.** The status, posts and the radio could be served during the replay. Queries would then have to wait in silence or get 503, as now.
The map alone could come from the sums, if the archive has survived and covers the whole log, but a snapshot has poses too.

**Test.** `test_a_start_without_notes_does_not_read_the_whole_log_first`, an expected failure.
