# A restart moved a pose by 0.2 mm, after both ends of its closures were wiped

**Found by** the fault search, in seed 7720003. It fails at e6bb9a72 too.

**How it showed.** Robots 0 and 1 lose their disks within two seconds, and agree their closures again when they meet. Their digests then match. A tenth of a second later a keeper gives robot 0 its copies, which have a higher version, from robot 1's earlier life.
Robot 0 takes those as news. The two ends now differ, and nothing compares them until robot 1 restarts 37 s later. Its cavities then replace the old ones, and a settled pose moves.

**Fix.** A robot that gets a keeper's copy compares its digests with that closure's peer again. That is one letter each way for each batch of copies, and only after a lost disk.

**Test.** `test_a_keepers_copy_from_a_peers_earlier_life`.
