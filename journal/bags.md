# Reading ROS bags

A model that tried the product as a ROS developer needed 30 dense lines to turn a bag into a recording, and had to guess every sigma. Passing ROS's
variances of 10⁶ for height, roll and pitch through gave sigmas of 24 km. The geometry is routine. The decisions are about noise and time, since the seven
public bags that we have state noise in five different ways, and none states that of a step.

| source of a step's noise | what the bags showed | verdict |
| --- | --- | --- |
| the pose's covariance | zeros in one bag; a constant in three; that of the whole path, 0.06 to 13 m², in one | never used. Differences of a whole path's covariance were not tried: a filter's can shrink |
| the twist's, with an independent error in each message | reasoned from a made-up bag as `diff_drive_controller` fills it: 4.5 mm in a second, where the truth is 12 | too tight, and it would depend on the rate of the topic |
| the twist's, with an error that lasts 1 s | the same bag: 32 mm and 100 mrad, where the truth is 12 and 2.4 | too loose in heading |
| the twist's, with an error that lasts 0.1 s | 10 mm and 32 mrad. Two such bags of 80 s: no rejection, a fit of 0.71, and five tags tried were within 0.9 sigma of the truth | chosen, with a note |
| refuse until the user gives one | every bag with `/tf` alone would be refused | no |

Detectors state no noise at all. Successive detections of one tag, carried by the odometry, scatter by the sighting's noise: that gave 0.031 m for a true 0.03.
Real cameras repeat part of their error, which no scatter shows, so it is at least 2 cm. No real bag with tags' poses was to be had, so that floor is a guess.

Stamps and log times may be on different clocks (1.78·10⁹ s apart in one public bag), and that alone is harmless. What matters is whether the tags' stamps are on the
odometry's clock. We compare the two at equal log times. A detector's latency and a clock's offset look the same, so beyond a second we refuse and name
`clock=log`, and don't correct in silence. An offset under a second is not noticed.
