# Which path is summed

**The problem.** A term can't be revised once it is in a sum, so its owner has one chance to tell whether linearising once is
harmless. Raw path is always right, but is flooded for ever: about 60 B a metre in 2D, and over 130 in 3D.

## The rule

One number decides: the largest heading sigma of a piece's poses in the frame of its own landmarks, by its own measurements.
It is large whether the poses are loose on the landmarks (a blind end, one tag in view, collinear tags in 3D) or the landmarks
are loose on each other (an untagged stretch, lost odometry), so none of those needs a test of its own.

| data | median, mrad | 99th percentile | most |
| --- | --- | --- | --- |
| `underfold`, 657 pieces | 2.1 | 3.5 | 4.4 |
| `straight` | 3.4 | 4.2 | 4.2 |
| `levels` (the worst axis) | 4.5 | 8.0 | 11.9 |
| tags 25 m apart | 6.7 | 12.7 | 13.0 |
| DLR | 12.3 | 26.8 | 39.4 |

**Wrong guess: 12 mrad,** chosen with room for blind ends. They needed none. It let in parts of DLR, whose noise is not as stated,
and the map was 0.5 m off. At 7 mrad (in 3D, the RMS of the three axes) DLR is 0.06 mm off.

Sigmas are now taken [against the nearest tags](fast-path.md), and raw path [retires](retiring-path.md). A piece that fails is raw as a whole. Summing its tight part would save a few hundred bytes, and make short pieces.

**The neighbourhood is not enough.** Path at the portal of `straight` is stiff, but 2.4 km hangs from it: summed there, it moved the
far end by 23 mm, against 4 mm when raw. So most of the whole map must be stiff too. A robot that has heard of no other yet
may still sum its first piece, which left 9 mm in one seed of four.

## Joints

The step between two pieces is F(tail + step + head) − F(tail) − F(head). Tail and head reach until a pose's correlation with
the cut is under 0.001, which is about 110 poses in 2D. The same difference serves a flush's short last piece, a gap with summed path
on both sides, and sightings that come late or from a parked robot. A drive that is flushed at 40 random moments is within 1 mm
of the batch, as one that is never flushed is.

A closure near the end of a flushed path sends its η through a window that stops there. The next joint therefore adds the
difference between that force's message through the longer window and through the shorter. A closure that is still being
agreed when the joint is made misses this. At an ordinary cut it simply waits for the next piece.

## No cut is remembered

Everything is driven by which seqs are in sums or live records, so an empty disk needs no case of its own. The price is that a
term which needs "the path before" can only name some seqs of it: its two ends, and the joints that this life knows of.

## Screening

Of the three things that can be false (a sighting, a step, or a tag's place), the owner releases each in turn and takes the one
that lowers the χ² most. That costs about eight fits, so it is tried only if a residual is large.

- A test on jumps between consecutive sightings would need no fit, but sees nothing under 0.5 m, and would have been a second
  mechanism. Not built.
- Robust weights alone, as before, blame the sightings on the shorter side of a slip.
- Fits for this use positions in place of ranges and bearings, so that a slip of 10 m or a half turn doesn't trap them.
- **Failed: any three sightings may be a moved tag.** With 0.3% of tags misread, three misreads of one id made 0.8% of the path raw.
  The part that moved must now be a twentieth of the longest track.

## The full rule today

Path stays raw in these cases:

- It has under two tags in view. A stretch that no tag spans is a piece by itself, and so is a stand within such a stretch, so that a belief can do without one of its steps. The stretch stays raw as far as the second tag on each side, unless it is short and [the map bears it out](trodden-ground.md#the-map-tests-a-later-pass).
- It is a long [stand by one tag](stands.md), at which its robot has made a closure.
- It is in doubt, or its tags are seen loosely, or far more sharply one way than another.
- Its term would turn the tunnel if its tags moved by a sigma.
- It is the step after a piece with a pin near its end, or a step that jumps just before a stop.
- Its wheels and camera disagree about its length, and [earlier passes don't yet hold its ground](strained-ground.md).
- One of its tags [may have been nudged](nudged-tags.md).
- It is in a local frame, or the sigmas nearby, or in most of the map, are over 2.5 m.

It is flooded as a factor between its end poses, with third-order terms, or as its measurements if those are much smaller. When it is summed later, peers keep its records until they hold the sum.
The step between two pieces goes with the later piece, or becomes a joint, which is used only beside both. Once two sums have become one, the joints between them are added to it like any other term.
A survey that has been flooded before is only listed, in the next term.
