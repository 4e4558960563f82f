# A wide tunnel reached through a narrow one's far wall

**Found by** a tester, a model, on real processes of release 0.5.0.

**How it showed.** A route that ended 1 m inside the far wall of a T had +0.49 m, and +1.99 m from a bay 10 m wide.

**Cause.** A joined end had a half circle of its own width, and the roomiest tunnel counted.

**Fix.** A joint has the narrower width, and a wide tunnel that ends aslant is cut at the far wall. The same work showed that a route could cut a corner between two of its points, so whole steps are now measured.

**Test.** `test_a_wide_tunnel_stops_at_the_far_wall_of_a_narrow_one` and `test_a_corner_that_is_cut_between_two_points_counts`, in `tests/clearance/test_drawings.py`.
