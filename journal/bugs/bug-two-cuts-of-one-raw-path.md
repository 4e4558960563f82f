# Closures to two lives' cuts of one raw path stay out

**Found by** the fault search, in schedules 47, 90018 and 18000232.

**How it showed.** Robots lost up to nine closures that they had used, and stalled.

**Cause.** The closures named pins of two lives, and neither life's raw pieces were cut at the other's. Their robot was dead, or its log too short to cut them again.

**Fix.** A holder [makes the missing cuts itself](../recutting.md).

**Tests.** Cases 47 and 90018 of `tests/virtual/test_minorities.py`, and `tests/engines/clustered/test_recuts.py`.
