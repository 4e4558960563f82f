# 10,000 closures in a minute took 58 to 80 s to settle. Partly mended

**Found by** the tester that checked a record of clients' requests, a model.

**Cause.** Holders reviewed all of an owner's records whenever one was replaced. A few terms among thousands of promoted closures needed rounds of letters, conditionals and solves.

**Fix.** Reviews have a bounded rate, and a throng is promoted whole. [The figures](../throngs.md) say what is left.

**Tests.** `test_a_crowds_records_are_not_all_read_again_whenever_one_is_replaced` and `test_a_throng_is_agreed_in_one_round`.
