# A first life's short sum cost a dead robot the rest of a piece

**Found by** the fault search (seeds 8500049 and 9100000). Schedules aimed at it lost evidence in 10 of 80.

**How it showed.** A full disk paused a robot, so its first piece ended early. It was wiped, shared the same log among strangers with the piece whole, and died. When the groups met, 64 measurements were gone.

**Cause.** Sums came before terms, and terms before raw path, whatever each held. The sum had 161 of the term's 222 measurements and nothing else, and still displaced it. Only the owner could have issued the rest.

**Fix** (`tellings.py`). Where two tellings are cut at different places, a belief tries doing without the terms and sums that hold that robot's measurements alone, as far as a place where both are cut.
It keeps the choice that uses more. Nothing may go for it but a closure that only the displaced life had agreed, and nothing that the robot's own log has.
An owner whose log is too short no longer withdraws such a term.

**What failed.**
- Making cuts a function of the log. Pauses, a skid at the newest pose and the choice between summed and raw all depend on when the log came. One of the aimed failures had no pause, and its cuts were one pose apart.
- Letting raw records give way too, which we only thought through. A skipped raw piece is how a belief knows that the next one needs a conditional.
- At first a relic term stayed out, since the rule for relics still counted the sum that had given way.
- A relic that had itself given way stopped the robot, since the review of relics looked up its strand. The search found that within the hour (seed 13000987).
- The owner let its own raw pieces go for a sealed sum. Its poses hang between their ends, which were then independent, and had 0.95 of the batch's sigma. It now keeps them, and so may [differ from its neighbours](bug-own-relic-beyond-the-log.md).

**Cost.** One more choice for each such stretch, in each solve, while its owner can't mend it.

**Left.** A sum that has other robots in it [can't give way](bug-two-lives-meet.md).

**Tests.** Cases 8500049 of `tests/virtual/found_cases.json` and 0, 27 and 58 of `lost_disks.json`, and `tests/engines/clustered/fleet/test_two_tellings.py`.

**Closed since:** a term can be [taken out of a shared sum](../receipts.md), and the open case passes.
