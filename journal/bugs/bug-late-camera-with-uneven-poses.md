# A late camera is not covered if poses come at uneven times

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** A camera is 0.1 s late, and its vehicle stops and starts among tags for 80 s. Poses come at 10 Hz and at each picture's stamp; or 15% of them are missing; or one comes every 20 cm.
In five of five drives the lag was not found, and `/v1/nearby` covered 22 to 40%, with misses of 8 to 18 sigma. One lost 7 true steps. With even poses, or with no lag, it covered 95% or more.

**Cause.** The lag is counted in poses, and multiplied by the steps beside each (`chain/sensitivity.py`, `path/lags.py`). A lag that is steady in seconds fits no such number.

**Test.** `tests/verdicts/test_fixes_and_uneven_poses.py`.
