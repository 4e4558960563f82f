# Grouping the engine's modules by job

A model that reviewed release 0.4.2 found the outer layers sound, and the trouble in 9,200 lines: 27 loose modules in the engine, and 44 in `outliers`. Each bug had got a module and a word of its own.
One step made 53 calls in an order that was written nowhere, and a single query ran 1,069 functions in 135 modules.

| option | outcome |
| --- | --- |
| rewrite the core | not chosen. The last rewrite was expected to come to 36,000 lines, and came to 55,880 |
| move the modules into folders by job, and split the step into named stages | done first, so that the fixes could go on side by side. Twelve seeded fault schedules sent the same datagrams and gave the same answers before and after |
| rename to the field's words, such as submap, incarnation and separator | put off. Every report and journal entry uses the old words, and the fixes were traced in them |
| one class for sets of ranges | put off. Taking one set from another costs 18 µs with 2 ranges and 104 with 260, where a 32-bit roaring bitmap takes 0.7 and 2.3. But 39 modules use the arrays, and most of them were being changed |

**A wrong guess.** We meant the fixes to delete as much as they added. They took the source from 66,458 lines to about 73,700, and the mapper from 446 to 600. Deposits, warm starts and three separate judges
did go. But receipts, lineages, stretches of odometry, kept ends and protection levels are each a mechanism more, and the older rules for two tellings are still needed where a term has no copy.
One index of what is shared, and cuts that depend on the log alone, are what could delete those. Neither has been built.

**Fixes that are made side by side break each other.** The whole suite ran without a pause on the merged code, and so did the fault search. Between them they showed over twenty regressions that no author's own tests had.
The search went from none in its first 600 schedules to 8 in 300, before the regressions were mended.
