# Hundreds of closures were not agreed in 30 s over thin links

**Found by** a search that was aimed at second lives, in 3 of 150 schedules. All three have links of 20 kbps, and 300 closures a minute between two robots.

**What the slowest robot waited for.** Its link, which was full of asks and answers. The wipes had nothing to do with it. In a crowd each closure changes its neighbours' cavities,
so all were asked again, up to eight times, at 50 bytes a closure and 5 s a round. In two of the schedules every one was too strong for a term, which its first answer had shown.
Their rounds only agreed [a pull](bug-promoted-pull.md) that no weak closure was there to feel, and they stayed out of the evidence meanwhile.

**Fix.** A closure is promoted with the first answer that shows it strong, as a trusted one is before any. It is asked again only if an answer would feel its drift, by the rule that restatements already had.

**What was not enough.** Promoting early, alone. The evidence was whole in time, but the rounds went on, and the robots were not settled.

**Left.** A weak closure's force is frozen in its term, so it needs its rounds. In the third schedule 130 weak ones lie among 400 strong ones, and each round is 13 kB each way, or 5 s of that link. It misses the 30 s. Promoting [throngs](../throngs.md) whole mended that, but broke other things and was undone.

**Tests.** `tests/virtual/test_thin_links.py`.
