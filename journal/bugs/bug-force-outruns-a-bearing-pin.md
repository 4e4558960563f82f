# A closure's term outruns the conditional that carries its force

**Found by** the detector of ended contacts, in `recut live 102`. A peer had a tag 12.5 mm from the batch solution for eight seconds, and for good if the contact ended there.

**Cause.** Three closures lay where one tag held the path, near a pin of the other robot's. A promoted closure tied that pin to raw path, which led to a prior. Their terms reached the peer at once.
The pin's conditional took up their forces only with its owner's next piece, and the map turned by the difference.

**Fix.** Closures of one batch that would move each other's poses too far were already promoted together. The same test now applies between a closure and a pin that a prior holds, or that a closure ties to raw path.

| option | result |
| --- | --- |
| state the conditional again at once | Not built. It shortens the time, but a contact may still end in it |
| the test for every pin ([the patch](../any-pin.patch)) | It passes this run. But each promotion makes pins, which promote the next closures: 50 in `test_old_ground.py`, where under 40 are allowed |
| a limit on how far the pin moves | Here that was 6 fifths of the promise, and ordinary tight closures have 5. Nothing tells them apart |
| **only pins from which a prior or raw path hangs** | It passes both. The new pins are between summed poses, so they promote nothing more |

**Cost.** Tight closures near such pins stay records. A robot reads all its records to list those pins, but only for a batch with a closure that is tight enough to matter.

**Not covered.** A pin that is made after the closure carries its force from the start, and can arrive before the term. No run has shown an error from that.

**Test.** `recut-live-102` in `test_ended_contacts.py`.
