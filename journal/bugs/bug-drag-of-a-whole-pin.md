# A pin that lacks no path is refused for what that path would do

**Found by** the fault search, in schedule 110051.

**How it showed.** Two closures of a dead robot with three lives were lost, and ten more measurements stayed out.

**Cause.** Their pins were rough only because they were not chained to another life's. Each knew its stretch of summed path to the very end. The guard still charged each with dragging the tags beyond: 38 mm, for a real error under 5.

**Fix.** Where several lives have shared path, only a pin that is cut short can drag. A stand-in that reaches both ends of its stretch now says so.

**Test.** Case 110051 of `tests/virtual/test_minorities.py`.
