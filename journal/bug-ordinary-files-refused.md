# X9, R5: a JRL file with two clocks replayed for 54 years, and ordinary files were refused

**Found by** the tester of files, a model; the junctions by a later tester, also a model.

| how it showed | cause | fix |
| --- | --- | --- |
| "replaying: 0 of 1699999239 s" | only recordings had their clocks checked | any data set with a day's gap is refused, naming both sides |
| RTAB-Map's exports were refused | `PARAMS_SE2OFFSET`, and `EDGE_SE3` with a quaternion | both are read |
| `.jrl.cbor.gz` was "not UTF-8" | CBOR had its own way of opening a file | it shares the text's |
| `MINE.JSON` was parsed as TOML | one test of the suffix minded its case | neither does |
| times in milliseconds made a long shift, silently | no check | a note when poses are over 10 s apart |
| six 64-bit ids were one in GeoJSON readers | JSON's numbers are doubles there | the layer's ids are text if any is that long |
| equal TUM stamps in Unix milliseconds stayed equal | 1 µs is below a double's step there | they gain two steps |
| an MRCLAM row that began with `#DIV/0!` vanished | it looked like a comment | it is refused as no number; quoted cells are read |
| hand-drawn lines that ended within 1 m didn't join | of two spots near each other, a line was cut only at the nearer | a stub joins the two |

**Test.** `tests/formats/test_dummies.py` and `tests/world/test_loose_junctions.py`. **Cost.** None.

**Wrong guess.** Merging spots transitively would collapse a tunnel that is drawn as many half-metre lines into one point.
