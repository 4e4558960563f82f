# A fleet resumed on an input that had changed

**Found by** a tester of the operator's tools, a model. `today/` was refilled and the same `up` was given. The feed skipped as many lines
as yesterday's log had, and posted the rest: 40 m off, and "settled". With `--from`, the new day was silently never fed.

**Cause.** A run was known by its input's name.

**Fix.** `fleet/folders/inputs.py` compares each log's beginning and end with the input. A first shift is refused if they differ. A further one is
also compared with the folder's copy, and a changed input is the next shift. A checksum of the files would have refused a recording that
has only grown, and older folders have none.

The same tester found two more. A recording whose `robots/` was a link was not copied; links are now followed. And a resumed fleet killed
a robot whose last past fault was a `wipe`, though that fault had restarted it; only `kill` and `restart` now say who is down.

**Tests.** `test_a_fleet_resumes_only_on_the_input_that_it_began_with` and `test_a_recording_is_kept_through_its_links` in
`tests/fleet/test_succession.py`; `tests/fleet/test_resuming.py`.
