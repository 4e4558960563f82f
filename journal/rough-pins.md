# A pin that only the shorter telling has

**The problem.** A robot shares some path, and closures pin poses near its end. It loses its disk, shares more of the same path among strangers, and dies. The longer term has no such pins, and the conditionals of the
shorter telling don't know the path beyond it. So survivors kept the closures and lost up to 500 measurements, or the reverse. That was 9 of the 11 failures that a trial of [receipts](receipts.md) left,
and with receipts in the engine 14 of 300 schedules aimed at second lives. No record has the exact conditional ([limits](limits.md)).

| option | why not, or what it gave |
| --- | --- |
| the closure always gives way | Built. It loses a closure in place of a piece, so something is still lost. A sharp closure also drops out whenever a term arrives before its conditionals, which `test_two_lives.py` forbids |
| use the outdated conditional as it is | An earlier trial put a tag out of tolerance that way. The test's closures are sharp |
| keepers hold the raw measurements, or each pose's mean | 57% more radio, or an estimated 600 B beside a term of 350 |
| a life in doubt pins the poses of its own waiting closures | Exact, but it floods a conditional for each, and it can't know of its peers' closures |
| hold closures back until the path has gone past them | A stop must flush them, and raw path would wait half a minute |
| bound the error from the closure's sigmas alone | An ordinary closure is only 5 times as loose as its pin, so nearly all would fail, though their real error is 0.02 mrad |
| **use it, and ask the solved belief who would notice** | all 14 pass |

**The bound.** Given the tags, the lost path moves a pin by less than the pin's own sigma. Noise in conditionals with the whitened Jacobian J moves the belief by Σ Jᵀ, which takes three more solves a pin with the
factor that is there. If no tag and no other robot's pose moves by 2.5 mm or 0.25 mrad for that whole sigma, the pins stay. Otherwise the belief is chosen again without them, as it was before.

| four closures within 140 poses of the shorter telling's end; their sigmas | the bound: mm, mrad, share of a variance | the real error with no bound | verdict |
| --- | --- | --- | --- |
| 50 mm, 10 mrad | 0.3, 0.07, 0.1% | 0.08 mm | used |
| 20 mm, 4 mrad | 1.5, 0.29, 2% | 0.3 mm | not |
| 5 mm, 1 mrad | 4.5, 0.8, 20% | 0.6 mm, 0.05 mrad | not |
| 1 mm, 0.2 mrad | 5.3, 0.9, 29% | 1.0 mm, 0.06 mrad | not |

That is one draw, raw and summed alike, and the least sigma ratio was 1.049 in all. The aimed schedules had bounds of up to 0.7 mm, 0.14 mrad and 1.1%.

**What the first version missed.**

- A rough pin is not chained to the other telling's pins, so the belief takes neighbours for independent. Beside a very sharp pin that understates a variance by the *root* of the rough pin's share: 17% for 3%.
  The bound now adds twice the root of the two shares' product, for pins near enough to be correlated. No run had shown it.
- It leaves out how the lost path would change the pin's gains on the tags. I estimate 3% of a variance at the limit, and the table shows nothing of it.
  That was wrong about means, where the later path leads on to tags that the pin isn't given. A closure that pulls at the pin should turn that whole tunnel. With no fault at all, a robot in
  catch-up had a tag 60 mm off. The bound now adds the *drag*: what every answer does if the next tags follow the pin rigidly, as far as the map lets them.
  Scaled by the pin's fading alone, it was 8 to 26 mm for real errors of 8 to 60, since the last pose is looser than the pin. So it takes four times that share. Among dense tags it was 3.4 mm for a real 0.1:
  no record says how soon the later path saw the next tags. Letting those tags give way by as many sigmas as the pin lost path in cases 126 and 13000876. Giving them no more than the pin's force
  is a third of that, 3 to 10 mm there for a real 0.4, and both pass. A schedule with stronger closures may still leave path out for it.
- Raw path is tied to summed path at a pin too, and lost one step for want of it (schedule 126). A step that one life had doubted was no link for a stand-in (289).
- An owner with a short log places its own poses by that log, and not by a rough pin.

**Two chains on the same path need no bound.** In space, one of about 250 further schedules had two lives' pins alternate along one summed piece, too strongly held to be rough. Given the tags a path is a Markov chain, so
of two pins that are given the same one, the later is restated as given the earlier. That keeps each pin's own marginal, and eleven sharp closures then end within 1 mm of the batch.

**Afterwards** 299 of those 300 schedules passed, with the other changes of that time. The last has a false conflict on a robot with no fault, and no pin in it.

**Cost.** Nothing is sent or stored. In a profile of 24 robots of `underfold`, this and the two changes for [raw records](needless-records.md) took about 1% of the CPU. The second choice and the bound are worked out only while a named pose is absent and an unused record could supply it.

**A piece whose end the log has lost** is the other half of the same cause. Its owner could not cut it at a new pin, so a closure stalled every robot. With A the log's part, the rest is max (F − A) over the first pose.
For odometry alone that is well conditioned, even where one step of 199 is lost: bent by two sigmas, the pieces are within 0.2 mm and 0.5% of the batch. The rest keeps the checksum of the whole, so other measurements under
those `seq`s are still noticed. Among tags the first pose's hold fades, and rounding is amplified by its inverse square, so that is not built. A conditional on both ends would serve, but a factor has room for one pose.

Schedule 9103946 meets that open half with one fault: closures name pose 63, in a piece from 60 to 70 whose seqs run to 340, and the log ends at 327. [It has been built since](short-logs.md).

**A pin that nothing names can still be an origin** (schedule 9103922). A robot that had lost its archive held only relics of a peer: one life's terms, and the conditionals of another life, which had
left the step from pose 15 to 16 raw. Only the conditional *at* such an end says what outdates it, so that of pose 0 stayed, though it knew 16 poses of the path. With no prior held, pose 0 was the
origin of a local frame, and a tag 99 m away was 43 mm from the batch, well within its error bars. That was one rigid turn of 0.42 mrad, with 0.01 mm left over.

| option | result |
| --- | --- |
| count every such conditional as outdated | Not tried. A dead robot's prior would then rest on a rough pin, and might be lost |
| look for the raw step among the skipped records | It never fired, since the step is untied and not skipped. The schedule passed all the same, because an unrelated change had altered it, so the test holds the relics themselves |
| **drop a relic conditional that stops at raw path which is summed, if nothing needs its pin** | The terms are left out until something places them, and the check passes on the commit that failed |

If a measurement names the pin, or the conditional is live, or the raw path is not held, it is still used. No schedule has shown an error from that.

**A closure that waits kept old cuts in use** (schedule 9104195, four faults). Its relic was skipped and its seq was not usable, which read as "the successors are incomplete". But it named a dead robot's
lost pose, so the relic would wait too. All of its owner's relics then came first for good, and a pin that only the new cuts had was never placed. Such a relic no longer holds its strand back.

**Raw path may not know that it hangs from a sum** (schedule 9600087). An owner that had lost its archive issued a step while the path before it was raw, so the step named no tie. The sum came back, and that raw path was
withdrawn. A wiped robot then got the step before the pin, counted it though it joined nothing, and had a tag 287 mm off. A piece now waits for that pin too, if nothing raw leads to it and its seqs follow summed ones.
That rule first took every anchor outside a piece's own poses for the end of earlier path. But a run's first pose has a record of its own, so a new run that stayed raw after a summed one waited for good, even in its owner's belief.
Two tests with real processes showed it. Guessing from a `start` or a prior nearby would not be exact, since a prior may be in mid-run. So a piece says by one bit that a step leads to its anchor. Older records lack the bit, and don't wait.

**Tests.** `tests/engines/clustered/test_frame_origins.py`, case 9104195 of `tests/virtual/test_second_lives.py`, `tests/engines/clustered/fleet/test_rough_pins.py`, `tests/engines/clustered/test_remainder.py`, and cases 7, 126, 289 and 1015 of `tests/virtual/test_lost_disks.py`.

## In the status

Where two lives of a dead robot cut its path differently, `left_out` lists the rest of the piece that can't be used.
