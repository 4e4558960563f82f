# Reading files that people really have, and giving the map back in their terms

Small synthetic files, most modelled on bug reports about other mapping tools, gave wrong maps with exit code 0. Each
decision below was checked by a run on such a file, and the exports with GeoPandas and `evo`.

## A prior on a position alone

| option | result |
| --- | --- |
| a pose prior with a heading sigma of 1,000 rad | not built. The residual is Log(Z⁻¹X), whose translation turns by θ/2 and stretches by up to π/2 with the unknown heading error θ. It is right only if the vertex is, and robots would take it as a rigid tie |
| a survey, and a 0.1 mm sighting of a landmark at the pose | the right means, but a joint covariance had 0.937 of the batch's sigma: 0.1 mm beside 1 m is badly conditioned |
| the same pair, sharing the prior's covariance (**chosen**) | exact, and the least ratio is 1.05. Each prior is two measurements |

## One fixed landmark

It is only a hinge, so the poses stay in a local frame, and `map.g2o` mixed the two frames. Our first guess was a
prior that holds the first pose's heading and leaves its position free. The robots started from that position and
rejected 2 of 5 good measurements. Now nothing is added, and the writer places each local frame by the edges that leave
it, and says so in the file. That also covers two robots with one unconfirmed closure between them.

## Tags written as poses

A letter of tags became a robot of its own, or the last of five equal cuts held nothing but tags. Ids can't tell tags
from poses, but the graph can: nothing is measured from a tag, and no path needs it. A tag that directly follows its
observer's id can't be told from a last pose. It stays one, which changes no estimate.

Position-only tags are written with random rotations and a sigma of 100 rad. As poses they have no stable optimum (a
restart moved a pose by 143 mm), and the same Log stretches their residuals. They become landmarks, which is the cost
that g2o gives them. On the test file that is 5 mm from the optimum under the Log.

## Indefinite information

Six-digit rounding leaves a scaled eigenvalue near −1e-6, and keeping only the diagonal turned "100 m along the tunnel"
into 1.7 cm. Such eigenvalues are now clipped. We expected to clip everything, but `cubicle`'s 5,021 indefinite matrices
have scaled eigenvalues from −100 to −600,000. No rounding gives that, so they keep their diagonal. The limit is −0.05.

## Repeats

A repeat inside one trajectory used to count again, but joining two robots' files makes exactly that. Independent noise
does not repeat to six digits, so every repeat now counts once. Of the public sets that we test, this changes one line
of CSAIL and one sighting of MRCLAM. Candidates are found on a grid of translations. Our first index, by length alone,
took 121 s for a parked robot's 30,000 edges, and the grid takes 2 s.

## Coordinates

A projected system within 0.2% of true scale, such as UTM, is used as it is, so that surveys keep the mine's own numbers.
Anything else goes to a transverse Mercator projection at the portal. The scale is measured with pyproj, so feet and Web
Mercator need no list. Plain metres get a local CRS, since GDAL reads a file without one as degrees.

## A stopped robot

Its belief is on no disk, only what it is made from. `export` starts the robot in virtual time on a copy of its folder.
Opening the folder in place would write SQLite's side files, and could spoil a fleet that is to resume.
