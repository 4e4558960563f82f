# A solve that only damping had stopped called itself converged

**Found by** a reviewer, a model, by reading.

**How it showed.** With one sum of nonsense, a solve reported convergence at a damping of 10⁹, while a full step would still have moved the map by 3.5 km.

**Cause.** Damping grows until a step goes downhill or is short, and a short step counted as convergence.

**Fix.** Such a solve has converged only if the undamped step is under 1 mm. In 1,880 beliefs of the tests, 19 ended by damping. The 16 sound ones had full steps of at most
0.02 mm, and the other three of 1.3 m or more. It costs one more factorisation in those solves.

**Test.** `test_a_solve_that_only_damping_has_stopped_has_not_converged`.
