# `/v1/robots` forgets a vehicle

**Found by** a tester, a model.

**How it showed.** A contact ended after a vehicle's report and before its term. A restarted robot and a newcomer then left that vehicle out.

**Cause.** The report named tags that they lacked, and it had replaced the one before, which was kept only in memory.

**Fix.** Each step that solves notes the last report of each robot that it could place. For newcomers, an owner whose new report names tags that no sum has yet floods its earlier one beside it. Doing that for every report would double their number, so it is done only on new ground. A newcomer that can place neither still waits for the path.

**Test.** The last two tests in `tests/engines/clustered/fleet/test_where_the_others_are.py`.
