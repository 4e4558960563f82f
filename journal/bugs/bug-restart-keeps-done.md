# A restarted robot's old "done" stood while it took in measurements

**Found by** a test of this, which had passed by luck, and failed when state records grew by three bytes.

**Cause.** A robot withdraws its word through its list of links, which outruns all else, but only if *this* life had given one. Peers went by the last life's until a record came: 4 s at 3 kbps.

**Fix.** A life with a log counts as having said "done" until it first speaks or measures. The same reading found that a start took a log for empty if the notes accounted for all of it, and so doubted nothing that it had inherited.

**Cost.** One more list for each restart.

**Test.** `test_a_peer_that_is_catching_up_after_a_start_is_not_done`.
