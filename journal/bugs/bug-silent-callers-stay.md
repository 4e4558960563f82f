# X8: silent callers were never dropped

**Found by** the tester of the clients, a model.

**How it showed.** Connections that sent nothing, half a request, or one whole call were all open after 90 s.

**Cause.** The 60 s covered only bodies and answers. aiohttp's own keep-alive limit is an hour, and starts after a first call.

**Fix.** Each connection has a timer whenever no call of its own is under way. A slow query is not silence.

**Test.** `test_a_silent_caller_is_dropped`. **Cost.** One timer for each call. `RobotClient` already reconnects by itself.
