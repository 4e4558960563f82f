# A failed export blocked the next

**Found by** the operator's tester, a model, on a full disk.

**How it showed.** `export` failed half way, and the same command was then refused: the folder was not empty. What it held could pass
for an export. `convert` was blocked in the same way.

**Cause.** Both wrote straight into the folder.

**Fix.** `new_folder` locks it, hands out a hidden draft, and moves the entries up when all are written. A failure deletes the draft,
and the next writer deletes one that a kill left. Only a kill among the last few renames leaves a part. **Cost:** none.

**Test:** `tests/formats/test_cut_short.py`.
