# L14: extra fields were dropped, `true` passed for 1, and the client couldn't read back what was accepted

**Found by** the testers of the clients and of the operator's tools, both models.

**How it showed.** A recording's extra fields never reached the robot, so its own lines, posted again, got 409. In a further
shift a wiped robot got its log back without them. `RobotClient.measurements` dropped them, and raised on an id of `7.0` or a
`null`, so that `export` took running robots for stopped ones. A post with `"flag":true` passed as a repeat of `"flag":1`.

**Cause.** The robot keeps the posted text, but every tool around it decoded to structs and encoded those. Three of them
(the client, the feeder's read-back and the page) also decoded more strictly than the robot admits. And Python has `True == 1`.

**Fix.** `decode_as_written` gives a measurement with extra fields a subclass of its kind, which encodes them again and
survives renumbering. The feeders, `convert` and the client use it. The audit and the engine keep the plain structs, whose
exact types they test. Repeats are compared as JSON.

**Test.** `tests/fleet/test_extra_fields.py`.

**Cost.** The feeder parses each line of a recording twice. Scenarios are not affected.

For names that need escaping, see `bug-escaped-field-names.md`.
