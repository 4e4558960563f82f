# Closures waited for ever on pins whose conditionals outlived their sum

**Found by** the frozen fault schedule `shared_surveys-6955`, once other changes had moved its timing.

**How it showed.** A robot came back on an old disk, and was not fed again. Seven closures that its log still had were in nobody's belief, and all said `stalled`.

**Cause.** Its earlier life had flooded conditionals that need a later term, and that term went with the disk. The new life left them alone, since they
were made from more than its log has and their sum might be on its way. So the pins that the closures name were never brought.

**Wrong guess.** The failure came with a change to the test for moved tags. That only changed which closures were promoted.

**Fix.** A conditional that needs what neither the log nor any sum has is made again from the log (`ahead` in `path/pins.py`). If the later sum does come,
it outdates the new conditional, as any sum does that extends the path.

**Cost.** Such conditionals may be sent twice.

**Test.** The frozen case, in `tests/virtual/test_search.py`.
