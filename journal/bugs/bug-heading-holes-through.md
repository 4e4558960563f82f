# A heading that holed through moved other tunnels' tags

**Found by** a tester, a model, on release 0.5.0.

**How it showed.** A cross-cut was lengthened until it met a drive, or a heading went on past the spot where another line bent away. The other line's tags then moved.

**Cause.** A line was dug from the earliest line that it met, wherever that was. A line that bent away from a face by under 60° was part of that heading.

**Fix.** A line is dug from its own start, if that meets anything. After a leg of a tag's spacing or more, a bend of over 10° begins a new heading.
No fix could leave every unedited drawing's tags alone, since the short and the long drawing are both unedited drawings, and disagreed. So the rule is a new default of `tags.along`, and stored fleets resume with theirs.
One drawing can have grown from several others, so some convention is needed. A line that is drawn from its face backwards, and then holes through, now moves its own tags, except under `--from`.

**Test.** `test_a_heading_that_holes_through_or_passes_a_fork_moves_no_tag`, and the last test of `tests/fleet/test_growing_mine.py`.
