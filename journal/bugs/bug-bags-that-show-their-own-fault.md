# Three bags were misread in silence, though each showed its own fault

**Found** by trying public reports of ROS users on small bags of our own.

| bag | before | now |
| --- | --- | --- |
| a detector gives three tags names, such as `dock` | 307 of 389 sightings, with no note | all 389 |
| detections are stamped `camera_link`, or the camera hangs upside down | sightings up to 11 m off | refused, with the `sensor_offset` that fits |
| the odometry's w is 0, or its z holds the heading | sightings up to 70 m off | refused |

**Cause.** The reader believed names and transforms, and never asked the one thing that every bag can answer: a tag stands still while the robot drives.
It took a tag's steady slide for scatter, and any quaternion but zero for a rotation.

**Fix.** `bags/stillness.py` pairs each look with the one that is half a pass later. Neighbouring looks, which the noise estimate uses, hide a slide under the noise, and looks
over 10 s apart add the odometry's drift. Two questions are put to those pairs.

- *Is this frame a tag?* It is if a camera places it, and it moves in the world by under 0.3 of what it moves in the view.
- *Is this mount right?* The best turn within 5°, which a robot can calibrate, is compared with the best of all. That starts from the best of the 24 ways to mix up axes. Twice as still is a refusal.

Refusals of four drives of 14 s each:

| the mount is out by | exact | 5 cm of noise | 15 cm | 15 cm, nearly straight |
| --- | --- | --- | --- | --- |
| nothing, or 3° | 0 | 0 | 0 | 0 |
| 10° in pitch | 4 | 3 | 0 | 0 |
| 26° in pitch, or the optical axes | 4 | 4 | 4 | 4 |
| a half turn about the lens | 4 | 4 | 4 | 2 |

**What lost,** by reasoning.

- *Refusing by the size of the best turn alone.* On a straight drive the turn about the line of travel is free, so a sound bag's best turn can be any size.
- *Mending the mount in silence.* For the same reason the fit may be wrong by a half turn, which would mirror the tunnel.
- *Knowing a named tag by a stamp that it shares with numbered ones.* Sparse tags never share a picture, and a pallet detector on the same pictures always does.
- *Numbering names in the order in which they are met.* Two bags that are converted apart would then disagree. A checksum of the name needs no table.

**What remains.** An upside-down camera on a dead straight path gives the same bag as a mirrored tunnel. A heading in z that never passes 0.15 rad stays within the rounding of a quaternion.
A parked pallet that a camera tracks is read as a tag, with a note.

**Tests.** `tests/formats/test_bags_that_show_their_fault.py`.
