# Narrower excuses for the judges

**The problem.** Every bug is closed on the word of the audit, the fault search and the tests. A reading of them found six excuses that could hide a broken promise,
and expected failures that accepted any `AssertionError`, a crash included.

**The rule.** An excuse stays only where two worlds give the robot the same inputs, and no one answer passes in both. `tests/audit/test_two_worlds.py` builds such pairs, and
`tests/virtual/test_narrowed_excuses.py` plants bugs where the search did not look.

| excuse | was | is |
| --- | --- | --- |
| a false prior or survey in use | any place could miss by its level, which may be infinite | nothing is excused if a true anchor lost to it in an even contest, or a true step that no tag spans. The audit allows a cover there in both worlds. The true one may still be the one rejected, since the worlds are symmetric |
| a robot that lacks forces | it need not settle | gone. Keeping few copies is a design, and no proof |
| one id that names two drives | only peers' maps were judged | every check runs on every robot, and an answer must pass all by one of the two logs. Only a robot that says that it ignores its log need not use it |
| an unsettled `/v1/pose` or `/v1/robots` | any frame and heading, and no truth | the frame is rigid, the heading is covered, and so is a truth that the batch covers |
| a peer's word of its pose | judged over every hole in that peer's log | over the holes before that pose only. The word is evidence that the robot holds |
| poses that may face any way | never compared | an answer over ten of the audit's sigmas away fails. Five real robots were at most 3.7 away |
| `protection_m` | 1 mm either way | 0.1 mm under, and 1 mm over |

**A violation must not hide the next.** A trial used to end at its first violation, so an expected failure left the rest of its schedule unjudged. It now goes on after a wrong newest pose, a wrong level or
shrunk evidence, and a mark fails if a second check does.

## Tried, or thought through

| option | result |
| --- | --- |
| 0.1 mm over the audit's level too | 2 of 45 fresh schedules and 6 frozen ones failed, with figures such as 0.11 mm for nothing. That is the safe side, and real runs would have failed by chance. Taken back |
| a limit on the width of an unsettled `/v1/pose` | The interface gives none, and the last solve may honestly be far wider than the batch. Not built, so no judge sees a pose that a misread tag makes 1,000 times too wide |
| fewer than six sigmas between an unsettled pose and the batch's | Six is about one false alarm in ten million answers, and a long search judges a hundred thousand |
| for poses that face any way, the old test by the solve's last step | That step was 9 to a million, so nothing could fail |
| the same by the full Mahalanobis distance | One real robot was 21 away. The audit stops too early there for its thin directions to mean much |
| letting frozen schedules ignore `shrinks` after a lost disk | Fewer marks would flip with timing, but it is a new excuse. They are listed one by one in `tests/open_schedules.toml` instead |

**The cost.** Any change of timing can flip those marks. And the one real run of `tests/history` can't hold a strict mark, so it tolerates that single check.

## Not done

- The audit's model of calibration still mirrors the robots'. It can only allow width: no test of tightness, of means or of the truth uses it.
- A peer's pose of which the asked robot has no step yet is not judged.
