# A client reused the `seq`s of a robot that was still being fed its old log

**Found by** a tester of the clients, a model. A robot lost its disk, and the next day ran under `up --robots N --from`. The client posted `[]`, was told −1, and posted
the new day from `seq` 0. The robot stalled for good, and no peer got that day.

**Cause.** The fleet feeds such a robot its earlier shifts over HTTP, like any client, and nothing kept the others out meanwhile.

**Fix.** A robot is started with the number of `seq`s that it owes. Until it has them, it answers 503 to any post but the feeder's.

**Not chosen.** Holding `fleet.json` back leaves the door open to a client that knows the port. Writing the log before the start would have the engine sum it before it has heard its peers.

**Test.** `test_a_client_is_not_told_of_a_log_that_is_still_being_fed_again`. **Cost.** Posts wait for the feed, which may outlast the client's 30 s of patience.
