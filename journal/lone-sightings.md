# Where an owner has no fit, the belief finds its camera's errors

**The problem.** An owner finds its sensors' errors by fitting its chain to the tags. Ranges alone, a camera that looks seldom and steps from keyframes give no fit.
At b786befa, 11 of about 350 small fleets with a fault of a sensor or a tag missed the truth, and 7 of those had one of the three.

| option | verdict |
| --- | --- |
| fit ranges in the owner's chain | not built: along a straight path they place no beacon, and the surveys are only in the belief |
| a second chain, of the differences between steps from a keyframe | not built: their noise is correlated, and a pose's number and run would differ between the two chains |
| **test the lone sightings at the belief's solution** | one rule serves all three, and nothing new is sent |

## Noise

Each drive's variance is the median of its squared residuals, rejected ones included. Error bars cover it by samples, and the claims are judged again with it.

| step | what it changed |
| --- | --- |
| differences from the tag's last two sightings, so that no slip, move or twin looks like noise | fleets 152 and 100072 went from 6.8 sigma to 3.6 and 2.5 |
| judging again whenever a rejected sighting would pass with that noise | 100072 got its 158 sightings back |
| each residual over what the solution leaves of its noise | a sharp camera's poses had taken up two thirds of it, so a variance of 5.8 read as 2.0, and was not sure. Fleet 100392 went from 6.6 sigma to 3.6 |
| the typical tag must show it too | twins 40 cm apart had made a sound camera's variance 1.4, and failed `test_near_twins.py` |

## Lag

It is one score test, which only the owner can make, since it needs each pose's pace. It found 2.7 poses for 3, and 0.99 for 1. The lag is published as before.
The first version found a lag of 0.24 in a camera that was only noisy. The information is now divided by the residuals' own variance.
With keyframes the pace comes from the believed poses on both sides.

The cover is the lag times each pose's own step. In two fleets the last poses, where the robot stops, were still 4.7 sigma off. Stiff odometry probably carries the error there.

## Scale

| step | what it changed |
| --- | --- |
| the three most strained drives get unknowns of their own | with the noise above, ranges that were 6% off on a second shift went from 18 and 31 sigma to 1.5 |
| rejected lone sightings testify, as rejected surveys do | fleet 101330 kept 165 more measurements, but blamed the sound robot. 102770 was not mended |
| the camera's scale is one kind of error, at one price | both are within 1.1 sigma. It is a stretch less the wheels' scale, so it takes no further solve |
| one sighting testifies for each tag | 120 sightings of one moved tag had passed for a stretch, in `test_strays.py` |

## The cost

Each selection with lone sightings works out their predicted variances once more. A fleet with such an error selects up to four times. Fleet 152 went from 17 s of CPU to 24, and 1031 from 4.8 to 4.9, in one run each on busy cores.

## What is left

Odometry from keyframes that is 3.5 to 4.7 times noisier than it states left three fleets about 7 sigma off. No fix was tried. The same test on steps would take a wheel scale or a noisy camera for their noise.
Peers are told no lag for a last pose that hangs from a keyframe.
