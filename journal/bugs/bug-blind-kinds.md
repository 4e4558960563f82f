# K26: true closures were rejected between robots that are blind to each other's tags

**Found in** the project's own records.

**How it showed.** Four robots of two kinds drive one tunnel. Each has one closure with its own kind. All four true closures across the kinds were rejected.

**Cause.** A closure whose ends have no tag in common, where they should have, was false once either robot had had any closure borne out. That
shows that a robot shares tags with *someone*, and nothing about this pair.

**Fix.** The map decides. The peer's reply says roughly where in the mine its pose is, as a disc of five sigmas, and the owner sets its own claim
beside that. If the discs meet, the closure is promoted, and judged like any raw one. A robot's belief always has its own tags, so neither waits for the
other's evidence. Where an end is not in the mine's frame, nothing can tell the two cases apart, and the old rule stands.

**Cost.** About 5 bytes in such a reply. A robot solves once more when it meets one on ground that its last such solve lacked, and keeps 32 bytes a tag.

**Wrong turns,** all on paper. Promoting whenever *this pair* has had none borne out floods the main job's 300 false closures a minute for good. Letting
the peer wait until a solve has both sets of tags puts a transfer and two solves into the last 30 s. Rejecting first and taking it back needs a record
for each, as a sum can't be changed. We had thought that one robot must hold both sets. We also expected the bug in 3D, but the test's 3D case passed before the fix.

**Test.** `tests/engines/clustered/fleet/test_blind_kinds.py`.
