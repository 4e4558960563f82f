# A noisy robot leaves its own sightings out, and issues its steps apart from them

**The problem.** A robot that was named as noisy kept the sightings that its peers rejected, so one group had two maps. Where its path had come in pieces, its peers lost
its steps and its prior with them (290 of 299 steps in one drive). And a robot with a wrong tag size was not named at all. With sightings 1.8 times too far its poses were 21 sigma off; with 1.1
times, 32 sigma; and with 1.3 times, every robot was 1.9 m from the batch.

| option | outcome |
| --- | --- |
| full weight for all | Tried earlier: all agree, but the peers' error goes from 0.037 to 0.194 m, and everyone's `noise_scale` is 6.8 |
| a second belief for its own poses, with its sightings weighted down | Not built. A snapshot would hold two beliefs, and no weight covers a wrong tag size, whose error doesn't average out |
| its tags count as anonymous | Not built. The steps stay, but a wrong size still bends its path |
| any badly fitting piece is issued as single measurements | Not built. A fleet that all understate their noise would pay for it at every pose |
| every such piece also carries its odometry alone | Not built. It changes the wire, and how a record's measurements are counted |
| **once its own belief names it, it issues its raw path again, with the sightings single** | chosen |

The verdict stays with each holder: the sightings are still sent, and every robot names it or not from what it holds. Its steps are screened without its sightings. That matters, since
the owner had blamed all 120 steps of a drive for a wrong size. Every answer is still the batch solution of the evidence that it states.

## Telling a wrong tag size from a wrong wheel radius

One robot can't: both make its sightings and its steps disagree by a factor. But two tags that are seen together are as far apart as the sightings alone say, and peers know that span too.
A robot is named if three quarters of its spans are 4% off one way. Between two sources, the one that fits its own odometry worse is wrong, and with equal fits nobody is named.
Our first version took spans from sightings with no bearing, and named a robot that had ranges alone.

| drive of 30 m, beside two sound robots | before | now |
| --- | --- | --- |
| sightings 7 times noisier than stated | two maps; poses 0.25 m off | one map; 0.12 m |
| steps too, 10 times | two maps; 0.32 m | one map; 1.15 m, which is 0.9 sigma |
| all sigmas a tenth of the truth | two maps; the prior and 290 steps rejected | one map; only sightings rejected |
| sightings 0.6 or 1.8 times as far | all 299 steps rejected, and 1 pose of 15 in the mine's frame | all 15, within 0.9 sigma |
| 1.3 times | 1.9 m from the batch | 0.1 mm |
| 1.1 times | poses 0.79 m and 32 sigma off | 0.12 m and 0.9 sigma |

## What it costs, and what is left

- A named robot's poses rest on its steps, priors and closures, so they drift where it has no closures. With no prior or closure it is in a frame of its own.
- Its path is flooded as single measurements. Most of a noisy robot's was before.
- A robot is judged over all its raw path, so after a repair it is named until about a quarter of that is sound. What it had summed before it was named stays in.
- A wrong size needs three spans that another robot knows too. With two, in a drive of 40 m at 1.5 times, nobody was named, the owner rejected its own steps, and the map was 0.96 m from the batch.

## What a named robot's poses rest on

Every robot rejects its sightings, and so does the named robot itself. Its poses then rest on its steps, priors and closures. If it understates its noise, it widens its own error bars by the factor in `noisy_robots`.
