# A new day with a like gait is refused as a repeat

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** `run --from` exits 2 for a day whose noise is independent of all earlier days. It does so for a vehicle on rails that halts once a day, each time at another place. It also does so for a robot that halts at the same 300 stations every day, with 2 mm of noise. Both were taken before the fix for [rounded days](bug-a-rounded-day-counts-twice.md).

**Cause.** `_Gait` in `fleet/folders/likeness.py` assumes that noise decides which values rise. With one noisy axis, the gaits just alternate once equal neighbours are dropped, so the windows round any halt agree. With long steps, the route decides the gait. No values are compared after a match.

**Fix.** Gaits are deleted. Steps are hashed to a millimetre, and a match is checked value by value.

**Test.** `test_a_vehicle_on_rails_may_halt_every_day` and `test_a_robot_may_halt_at_the_same_stations_every_day`, in `tests/fleet/test_like_days.py`.
