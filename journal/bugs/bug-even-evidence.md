# K8 to K11: ties that went the wrong way

**Found by** the fault search.

| case | cause | fix |
| --- | --- | --- |
| K8, seed 122159: a wrong survey was kept, and a true tag disputed | two frames shared three points. The survey kept its distance from one by chance, and the tie went to the earlier name | the point with fewer witnesses goes, and a lone measurement before a track |
| K10, seed 7300101: a slip before the first sighting cost the true prior | the step was inside a piece, so the prior was all that could be blamed | a step that is unlike its neighbours goes to the judge alone, and a prior goes in before a step |
| seed 7300237: five slips were kept, and the true step beside each rejected | no sighting lay between the two, and the later one always lost | the longer one loses. Error bars still cover both |

K9's seed, 231470, passes too, but we did not trace which change did that. A tag that moves round the only other in view still keeps its distance.

**Open.** A slip before the first sighting that looks like the steps around it [still costs the prior](bug-slip-before-the-first-tag.md). A false measurement that drift explains (K11) leaves no residual, so no test can find it.

**Cost.** None measured.

**Tests.** `tests/virtual/test_even_evidence.py`.
