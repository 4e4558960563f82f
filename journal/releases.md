# What each release fixed, and what that cost

The [changelog](../CHANGELOG.md) has the upgrade steps and a summary. These are the full lists, as they were written for each release.

## 0.6.0

This release fixes bugs. What is left is under [known issues](../docs/known-issues.md).

Fixed:

- Odd measurements, such as ranges of zero or extreme sigmas, no longer stop a robot or its peers. A robot whose search or solve gave up, or that has lost evidence that nobody in reach has, says `stalled`.
- A contact that ends in the middle of a change no longer costs a peer evidence that it had used. Late sightings and tilts are screened, count once and displace nothing.
- A robot acknowledges nothing into a log that has been deleted, and no further shift begins while a hand-over can't be saved.
- A closure to an id that has had two drives is tested against each, and no clock has a say. A newcomer with a used id no longer displaces the running vehicle.
- `rename` keeps what the robot holds for its peers, and the end of a backup. Five faults in upgrades from 0.2.0 to 0.4.2 are mended.
- `clearance` finds no room in the rock at faces, at junctions or between levels. Its margin has the map's heading and the drift before the route. It needs Shapely.
- `/v1/pose` follows keyframe odometry, late priors and peers' news, and makes up no frame. `belief_version` changes whenever the pose may. `/v1/robots` keeps vehicles across restarts, with their owners' covers.
- Bags are read in every ordinary storage, and give each robot only its own detections, once.
- A further shift keeps the fleet's grid, so its drawing may be rounded or have its portal moved. A `crs` counts wherever a drawing has it, and a mine's own heights keep their offset.
- `export` has added vehicles' tags and clocks, reads a running robot's folder safely, and places a stopped robot's path with what the fleet has learnt since.
- In a folder of g2o files, each file has its own sensor offsets and fixed vertices. `add` gives out no id that a closure names.
- The client waits out a long pulse, and a forked process gets its own answers. A robot keeps a steady slow reader, and drops a stalled one. A repeated post may have more null fields.
- A survey is tested against all of a tag's sightings together, so a rough camera or ranges alone refute it. Where a prior or survey loses to one that nothing else checks, the other side is solved and covered.
- A false survey of plan or height alone no longer beats a true one in silence, or costs them all. A surveyed tag's move is disputed or covered more often where few looks show it. The audit allows the cover of a slight run of false fixes, and of swapped labels.
- Wheel faults in quick succession are judged one by one, so the true steps between them stay, and a slippery floor no longer holds up solves.
- A search that has many tags to dispute goes on until it is done, which at least doubles that solve's time. The audit allows for false surveys that only check each other.
- Runs of false fixes, stuck tilts and sightings of exactly zero are rejected. With ranges alone, the mirror image of a whole row is covered. Time stamps as pose ids change no verdict.
- Where no tag is in view, error bars cover a sensor's error by the weight of the evidence for it. They also cover noise that lasts from look to look. Each shift is calibrated anew, at up to 100 poses a second, and what is found late covers earlier sums.
- With ranges alone, a camera that looks seldom or keyframe odometry, error bars cover the camera's lag, scale and true noise. A robot with such an error solves up to four times for each belief.
- With keyframe odometry, a late camera or a moved tag no longer costs true steps, and error bars cover steps that are noisier than they state. A drive with two faults or more takes up to twice as long to solve.
- A late camera is found where poses come at uneven times, by the `t` of each step, and the audit allows for it likewise. Poses between keyframes are covered wherever wheels may have stuck.
- Sightings that come late can refute steps that were shared before them, so a slip no longer costs them or disputes their tags. Screening them takes as long as if they were on time.
- Sightings from a detector that hangs, and a position fix that its receiver holds, are rejected in place of true steps. A pose from a keyframe has its true `age_s`.
- Poses are covered while a camera or the odometry has fallen behind and then catches up, and beside a sharp camera with a wrong tag size. A large gyro bias costs no peer's prior, and neither steady braking nor a step that spans lost messages lists a conflict.
- The steps beside a slip are covered on every route. A moved tag is found by all its sightings together. A step with an unmeasured axis stalls nobody, and one that is posted backwards is no conflict.
- In 3D, path that shares only two tags no longer folds the map, and a chain of hinges makes no variance too small or negative. Asking a relay moves no map, and an answer loses no evidence while two tellings of a path meet.
- Renaming a backup erases nothing and counts nothing twice. A renamed drive is not fed to its old id again, and a robot that retires without its log hands over the fleet's copy.
- `--from` knows a day that was rounded again, and takes stamps as pose ids on any day. Machines with different inputs don't join, and a `wipe` that one refuses empties no disk.
- `export` brings robots whose maps contradict each other into agreement, and keeps every vehicle's clock over further shifts. `--from` takes no other robot's backup for a robot's past, and feeds an added vehicle again.
- An edited scenario does not resume on logs that it no longer gives, and `--overwrite` deletes none of your files in `shifts/`.
- `clearance` keeps short doors and the sides of ramps, and `Walls.read` takes the map's `origin`.
- A bag's noise covers correlations and jitter. Repeats from a timer count once, and a reset at the dock is a break. Two numberings of tags, one vehicle in two bags and a clock that is wrong for a while are refused.
- A further shift resumes without `earlier/`, and takes a converted day of a drawing that was saved again. Reports count no retired radios, and blame no ages for a machine's lost folder.
- A slow disk no longer holds up the status, and small queries overtake large joint ones.
- A robot's page has the mine's levels. The live page draws added vehicles, and no old map.
- One robot that seems noisy no longer doubles the cost of every robot's solves. A prior that drags closures early in a shift no longer makes the whole fleet solve twice at its end. For that, a robot spends about 5 ms every minute or two.
- A fleet that is short of cores no longer takes late posts for a stop, strands an engine or promotes more closures, and it recovers once it has them again.
- The pages don't look healthy while they don't know, and **Find** takes a relay's label.
- A link with seconds of delay no longer loses its first round trip.
- A further shift notices a disk from a later one, another crew's large input and a new fleet in the folder that it began from. It resumes after a kill in its audit, and hands over any kept log that the map lacks.
- A robot or fleet starts though its output goes to a full disk. `/v1/pose` stays in the mine's frame while wheels spin and the detector is late.
- A contact that ends early in a drive, or just after tight closures, no longer turns a peer's map. A restart after half a contact loses nothing, and a kill undoes no answer that waited behind another.
- Closures stay in use when their path is shared again as records, or when two lives of a dead robot have cut it differently. A second life's conditionals leave out misreads, and a moved tag beside a short sum disputes no sound one.
- Notes that a write finds damaged no longer give old poses wrong times. Path that is shared after a slow clock has been put right has its true age.
- A renamed drive keeps its closures to peers that are dead or away, never counts under both ids while a robot catches up, and is not listed in `left_out`. A fleet settles after the first of two drives is renamed.
- When a drive is cast out, answers keep its peers' evidence, and closures on pins that it had replaced. A newcomer with a used id and a slow clock stalls no vehicle in its reach. `rename` refuses a `--from` that is known to be too high.
- Peers tell a short new drive on a running backup from the first, though its `t` runs on, and `rename` leaves out a part of the old log that was posted again.
- A drive that began on a backup counts once if it is posted to its old id. So does an edge that is both reversed and rounded, and `--from` finds a dozen rounded steps of an old day.

What the fixes cost:

- If the true surveys of plan or height alone allow two placings, the map stays in a local frame, where a false one used to choose. A tag that moves slightly while it is in view leaves a raw piece.
- Each robot sends two neighbours a checksum of two bits for each measurement, which they store. That is about 45 B/s, or 6 to 10% more bytes in a fleet of six.
- A second drive under a used id may be acknowledged for 5 s longer before its robot stalls, and peers may answer with it for up to 30 s longer.
- A drive that starts among few tags leaves one more raw step, and tight closures near a prior or near a closure to raw path stay records. While two tellings of a path meet, each holder writes a copy of its map to its notes.
- Several bags with a `sensor_offset` are read twice. `export` starts a robot again from its disk if its map contradicts the rest.
- Raw path and promoted closures are no longer summed later, since that lost evidence. With few priors, six robots held 653 raw records after 15 minutes, where they held 63.
- A fleet of 200 takes as much CPU and time to settle as before, and 7 MB more a robot. On 32 cores, [400 robots have no slack in the 30 s](README.md#figures-and-limits). The journal has [the runs](cost-of-release-0-6.md).
- In a fleet of four, about 2% of calls to `/v1/pose` wait for a solve, and its p99 is 57 to 178 ms, where it was under 8. Among hundreds of robots nearly every call is expected to wait.
- Poses beside a slip have sigmas of up to 2 m at one look a second. Of small mines that show a false prior or survey, 12% are over 1.5 times wider, and they take half as much CPU again.
- On full cores a robot sees the stop up to 24 s later, and acknowledges about 20 ms later.
- By chance, about 1% of sound robots are up to 1.3 times wider beyond their last tag. After a break, `calibration`'s `within` is null until the new drive has seen tags.
- While two tellings of a path meet, a query solves twice, peers' evidence is up to 30 s older, and settling can take 5 s more.
- More closures near the end of an old disk are used, and one of them can leave a settled peer 1.55 mrad off.
- A relay solves unasked while it may hold a term's last copy. Late readings near an end of summed path stay raw. An upgrade screens a robot's raw path again if its camera was over 1.25 s late.
- A belief with closures to an id that has had two drives takes a second solve.
- `clearance` takes 0.4 to 4 s for a kilometre of route, where it took 0.3. An export starts a stopped robot a second time if that robot was behind.

## 0.5.0

This release closes most of the losses and wrong answers that 0.4.2 was known to have. It adds tilts, fixed radios and a control room, and begins to retire raw records. What is left, and what has been found since, is under [known issues](../docs/known-issues.md).

New:

- [`/v1/pose`](../docs/api.md#where-am-i-and-where-is-everyone) gives the newest pose without a solve, and `/v1/robots` every other robot's last one. Poses have `t`, `/v1/poses` takes `now`, and `/v1/pulse` can wait for a change.
- The client gives [a route's clearance](../docs/api.md#is-this-route-clear) from the walls of centre lines with `width_m`.
- Robots in 3D take `tilt` measurements, which are summed and judged like sightings. An earlier release can't open a log that has any.
- A survey with `"supersedes":true` replaces that tag's other surveys, and ends the dispute over a tag that was hung again.
- [Fixed radios](../docs/inputs.md#fixed-radios) and a control room, in scenarios and as `driftmap robot --relay`. Every robot's URL opens a page of what it has heard, and a sweep gives the share of the shift with the portal in reach.
- `driftmap add` adds a vehicle to a running fleet, and the status lists `refused` senders.
- The scenario `deep` is a 3D mine with haul cycles. Scenarios can give each robot its own wheel scale, gyro bias and inclinometer.
- `/v1/relative`, `/v1/nearby` and `/v1/joint` give `protection_m`: how far one false prior, survey or doubtful step could move that position unnoticed. A snapshot's evidence lists `doubtful` steps.
- The status has `left_out`, for measurements that the robot holds and can't use, and counts `receipts` and `closures_without_force`. Its `calibration`, `tag_sizes`, `lookalikes`, `unsure_ties` and `unconfirmed_lives` say what its answers rest on.
- A robot logs on standard error why a sum was dropped, path stayed raw or a peer was refused.
- The audit checks routes' clearance, and holds settled robots' newest poses to the truth.
- `driftmap convert` reads [ROS 1 and ROS 2 bags](../docs/bags.md). `export` reads one robot's folder or URL, `query` takes `pulse`, and `--version` works.
- `driftmap robot` talks to any robot that names it and has the fleet key.
- A drawn heading can grow without moving any tag, and `--from` works on in the longer mine. `--crs` takes a mine's own grid.
- `driftmap search --aim` draws schedules of one kind: second lives, new drives, clocks that step, dead odometry, glimpsed tags, tilts, check surveys, stations or minorities.

Lost evidence:

- A new drive on a new or restored disk no longer changes what peers hold. After a `rename`, closures to it follow it, and `evidence.redirected` lists them.
- A robot on an old disk that is not fed again keeps its own path, and survivors of a robot with two lives keep its surveys.
- A damaged archive keeps its sound rows, even without its schema, and says so.
- Survivors keep the evidence of a robot that dies soon after it has recovered from a lost disk, and a dead robot's terms outlast an unsound sum.
- A robot that shares its path again after losing its disk costs nobody evidence when the groups meet, even if it is dead by then. Each term is left with two neighbours, so that it can be taken out of a sum.
- A robot that loses its notes gets its closures' forces back from a neighbour, without the peer. Its answers keep all of its own path after a full disk.
- A dead robot's path is kept although it passes two tags with one id. A closure near the end of an old disk is used, where the path has no tags.
- Fewer of a dead robot's closures and steps are lost where it had shared its path twice. Peers tell a new drive on a backup from the old one even after they have restarted.
- A parked robot keeps its closures during a partial catch-up. After a power loss, peers no longer lack one step until the shift ends.
- A wall clock that steps no longer delays sharing, or leaves ages too young once it is put right.

Wrong answers:

- Error bars cover each robot's own wheel scale and gyro bias, and odometry that understates its noise, once tags or loops have shown them. Sums of earlier releases carry no calibration, so their ground is covered only as far as surveys show.
- They also cover a tag size that is up to 10% wrong where peers share the ground, a late camera once its speed changes, and an askew inclinometer that a prior or turns show.
- They cover a scale that one robot's wheels and camera share, a late camera that closures show, and an inclinometer's offset that surveys show.
- A short run of closures that would pass without one survey is a conflict. Understated odometry keeps its true steps, and scattered false sightings seldom cost a true prior or survey.
- A prior or survey that contradicts a sighting, survey or step in a local frame is a conflict, and so are wheels that spin among few tags.
- A closure or a raw step beside a cut no longer bends the map of a robot that has caught up only in part. Poses are right after a long stand with a biased gyro, and so is the map beyond an untagged tunnel.
- Wheels that slip or slide with no tag in view lose to two surveys that agree, and are a conflict against one. A lone sighting that contradicts a prior or survey is a conflict too.
- Robots that hold the same measurements reach the same verdicts, whatever the order of arrival and the queries. One cost decides between rival explanations, and near ties are listed as `conflicts` and covered, so more are listed than before.
- Odometry that stands still, spins or slides no longer costs true sightings, surveys or closures. With tags in view the stretch is rejected. With none, as in a lift, a conflict is listed and error bars cover the poses within.
- Small slips are found at a start and in the last step too. Closures that agree are kept against odometry that understates its noise.
- A tag that is barely seen in a piece of path no longer makes a peer's error bars too tight.
- Two frames are joined by their surer shared tags, where the widest are too loose.
- A closure is used only beside both robots' paths, and a peer's poses follow when a prior or a loop drags the other end.
- A noisy robot has its peers' map, and they keep its steps and prior. Its own poses no longer use its sightings. A robot whose tag size is 4% wrong or more, and by over three of its stated sigmas, is named in `noisy_robots` too.
- A tag that moves by 6 to 9 cm or more is disputed, and so are swapped tags that are seldom sighted. A survey outweighs a few summed misreadings.
- With ranges alone, a robot takes the better of two mirror images, and covers the other.
- Closures that 0.2.0 agreed with a robot that never returned leave the evidence once new path passes their tags.
- In drawings, short survey legs get tags, a line meets itself, a missing height comes from its neighbours, depths become heights, and levels don't join in a 2D plan. `map.g2o` is placed by fixes along a straight drive.
- The live page shows the whole lag of a robot or group that is cut off, and `status` names the radio groups.
- `run` fails if two robots of a group hold the same measurements and reject different ones. It raises no false alarm on ranges alone, or on MRCLAM.

Crashes and stalls:

- A damaged file in the kernel cache is compiled again. It crashed every start.
- A robot with up to 128 tags in view goes on answering; it stalled with 28. A loose path that closures fold double settles.
- Long shifts make fewer raw records. Path at 3 to 8 m/s is summed, in 3D too. While their robots drive, raw path is summed once its ground is known, and most promoted closures become terms.
- Restarts no longer leave sums and flooded terms behind, and scattered misreads no longer keep path raw. Crowded closures are agreed sooner over lossy links.
- A large body that is refused takes under three times its size in memory.
- A run with a short `--settle` waits for a wiped robot's map, within promise 4's 30 s. The audit of a long shift stops at its time limit.
- A wiped robot answers for its surroundings after 4 s, and queries no longer wait for a slow disk's syncs.

The fixes have a cost. In a fleet of 400, robots take about half as much CPU again, send about a quarter more bytes, and settle several seconds later. A map that closures shape, as in a pose graph, takes
up to three times as long to solve.

## 0.4.2

This release fixes bugs and adds no features. What is left is under [known issues](../docs/known-issues.md).

Lost data and evidence:

- `--overwrite` and a resume delete only what a run wrote, whatever your own folders there are called.
- A resume on a shortened or edited recording keeps the copy from which a lost disk is fed again.
- A client can't reuse the `seq`s of a robot that is being fed again, and `--from` adds no other mine to an older release's map.
- Where a wiped robot's two lives cut its path differently, survivors keep the fuller telling and the closures on it, unless the first is in a shared sum.
- An old disk is not trusted on the word of strangers, and withdraws no path that outlasts its log, and a second life's sealed sum outlives its owner.
- A log that is fed again among parked strangers costs dead robots no evidence. A robot checks its whole log for dropped closures before it says that it is done.

Crashes, lock-outs and stalls:

- A robot that is killed during a very large post answers at once, and `RobotClient` retries a reply that was held and then cut.
- After a contact ends in mid-replacement, neighbours compare the absent robot's records at once, and are not settled until they agree.
- Fleets with ranges alone converge, and so do 3D fits with a rough gyro. Crowds of strong closures are agreed in time over thin links.
- Crowds of closures take a third of the CPU at rest. A closure on path that a peer has lost gives `stalled`, not `catching_up` for good.
- A feed that stalled and has recovered no longer makes `wait_until_settled` raise. `Fleet(out=DIR)` starts again in a container.
- A machine that began alone takes faults under its first `fleet_id`.

Wrong answers:

- Closures at the mouth of a long side tunnel, raw path with a noisy gyro, and a dead end with a rough and a sharp sensor end within 1 cm.
- A withdrawn conditional no longer counts path twice, and a closure that both robots report counts once at any timing.
- Sightings of a surveyed mark beside a tag are kept, if a look or a peer has both. So are honest ranges under zero. Strongly correlated sightings don't throw poses off.
- A false survey that keeps its distance by chance is a listed conflict. Surveys that are sharp in plan or in height alone place the map.
- A tag in three places, or often sighted in another's bracket, is disputed, and so are twins half a metre apart. A burst of misread frames outweighs no true track.
- Misread ids make no tags after a doubtful step or with a very sharp sensor, and a far one costs no true sightings.
- A scale error of up to 5% among dense tags costs no true step or survey. A wrong survey against its tag's only sighting is a conflict.
- Slips of 10 cm are rejected, and one before a stop is once the robot drives on.
- `relative` from an own pose, and a station that only a survey holds, are no longer far too wide.
- A second day's data set brings no prior that its file doesn't state.

Wrong reports:

- Exports keep the clocks of days that 0.3.0 ran in any folder that is still there, and a path whose priors come before its steps.
- The audit is exact along unused 3D axes, and keeps closures to an absent pose when it streams.
- The audit holds a planner's query to the best minimum that it can find.
- The fault search excuses only those poses of an old disk that its loss would move.

What the fixes cost:

| fix | cost |
| --- | --- |
| closures are weighed at a lever | 0.1% more are promoted in `underfold`, and 5% on new ground |
| short raw pieces are expanded where they lie | 5% more bytes in mines with a noisy gyro |
| a piece's term is tried against its true gradient | 3 ms of CPU a piece, and 7 in 3D. A few stay raw: 4 of 72 in `levels`; a mine with two sensors sends 1.5 times the bytes |
| a failed survey is tried against its rivals | while it has a close one, each belief is found from nothing, with up to 8 more growths |
| a glimpse at another tag's spot is looked up | a look at the sum that has its id |
| a tag in another's bracket is disputed | a reader that gets one id wrong for a whole pass may get it disputed |
| fits near a tag are eased | up to 7 fits for 1, when screening a faulty chain within 1 m of a tag |
| a scale error is looked for among dense tags | such path stays raw; 2 more fits where one is not quiet |
| small slips are tested | about 1 ms for 400 poses in 2D, and 4 ms in 3D |
| absent robots' records are compared | 30 bytes a link, and about 0.5 s, after the group changes |
| sealed terms are copied | after a late start, 2 kB/s on one link until a neighbour has them |
| a restart among strangers, or without an archive | it seals what it had not shared |
| a new robot among parked ones | it seals its terms until one of them measures |
| a very large post notes how far it is acknowledged | one sync a step while it is held |

Together they cost MRCLAM 30 to 50% more CPU in virtual time, with 18 selections from nothing for 5. Which fix does that is not traced.

## 0.4.1

This release fixes bugs and adds no features. What is left is under [known issues](../docs/known-issues.md).

Lost data and evidence:

- A contact that ends between a sum and its pins' conditionals costs no closures, and neither do wipes among many closures.
- A replaced record survives a power loss and lost notes, and restoring backups of 0.2.0 takes no living robot's evidence.
- A robot's own path returns to the evidence after wipes and an old disk, though an earlier life had flooded a shorter term.
- What a robot shared in an earlier life stays placed and in use: raw path beside its sum, a longer term, and a term with a moved tag.
- A wiped robot that is fed its old log among strangers costs dead robots no evidence, if the log keeps its times.
- Extra fields keep any name, one with a quote or a backslash too.
- A fleet's backup that is copied over a later folder uses no `seq` twice. A data set's letters keep their robots from day to day.
- `--from` refuses a swapped disk, and never keeps a left-out robot's wrong log as its true one.
- `up --from` refuses a malformed day, where it resumed the last one. A corrected or refilled input is not taken for what was fed before.

Crashes, lock-outs and stalls:

- A very large post holds up no query for long.
- A robot that is short of time makes no more work for its peers. Sharp closures no longer keep robots writing to each other.
- A restart in mid-shift no longer restates all the shift's closures, and a slow fleet's meeting before a shift is not refused while it makes headway.
- Links of any delay carry evidence, and a robot that has gone leaves its peers' reach within 17 s.
- A wiped robot that is cut off while it fetches the map answers after a second, and nobody waits for what an unfed one has lost.
- A machine with a new disk may come up long before the rest of its fleet.
- A further shift that is stopped in its audit goes on with the same command, and an `export` or `convert` that fails can be made again.

Wrong answers:

- Hinges in a ring or a line, partial priors and ranges alone shape the map as in the batch.
- A true prior no longer gives way to a lone false closure, nor anchors to a scale error of 3% on raw path.
- A slip before the first sighting is a conflict, and so is a short run of closures against one survey.
- Summed path no longer twists a tunnel in 3D, or turns a long dead end, in the cases that were over 1 cm off. Driving over a tag doesn't throw poses off.
- Two slips close together are both rejected, and so in 2D is one of 15 cm before a stop. A rough gyro's drift is not taken for a twin tag.
- `relative` and `joint` are wide enough where sightings are far sharper one way than another.
- Error bars cover a wrong prior against one survey. A robot that a false `trusted` sighting bends says `stalled`.
- Unused axes with huge sigmas give the same belief after a restart.
- Closures made at a stop where the map ends, and poses between frequent pins, end within 1 cm. An owner uses no closure without its peer's path.
- `peer_age_s` is right after a peer's wipe, and "settled" after a heal or a restart.
- True closures between robots that are blind to each other's tags are kept.
- A closure that both robots report counts once, though only one trusts it.
- Two robots' g2o files that both begin at one id are refused, or noted if that may be meant. Gzipped centre lines and truths are read, and a recording's stray files are noted.

Wrong reports:

- Days that 0.3.0 ran in place keep their clocks in exports, unless 0.4.0 has worked a shift there since.
- A returning machine's losses break promise 1, however soon after a post it failed.
- The audit takes the true age of what a further shift feeds again, and allows less for bending and for a conflict.
  It solves for poses that only closures name, and for priors that are heights alone.

What the fixes cost:

| fix | cost |
| --- | --- |
| a pin near the end of a piece | the next step stays raw: one record, and up to two more pins |
| summed path holds the tunnel that hangs from it | increments are 22% larger on new ground, with 6 robots for 2 minutes; 1 to 3% more rows in 3D |
| sightings that are far sharper one way | their path stays raw |
| a term is noted with its parts | it is restated three times |
| weights are too far apart for rounding | such data is always solved from nothing |
| closures at a stop where the map ends | they are promoted |
| a closure's term needs its peer's path | after a heal, it waits for that peer's sums |
| hinges in a loop; a bias in odometry | one more solve; up to four more cold selections for each belief, while an anchor or a step is out |
| no large post is heaped on an engine that is catching up | beyond its first 20,000, a wiped robot takes 400 measurements a second until it has fetched the map |
| a busy robot says so | terms wait for it, and its status is renewed less often |
| receipts are on disk, in a `run` on many machines | one more sync a post |
| a new day is compared with a robot's whole log | a long log is read once more before the shift |
| an input is trusted only while it is what was fed | a resumed recording, or one of over 1 GiB, is read again |
| logs are known by their last measurement | the robots meet before the first further shift on an older folder |

Together, for 400 robots in halves that join after 150 s, they cost 6% more bytes, 13% more CPU and 4% more memory. Three seeds settled in 26.8, 26.9 and 32.2 s, against
25.8, 23.1 and 27.3. Those are alternating runs of 2e60cb3 and 8faf020 on 32 cores: `python -m benchmarks.full_size run halves --seed 9201 --set duration_s=150`, and the next two seeds.

## 0.4.0

This release fixes bugs and adds no features. Several kinds below are fixed only in part: what is left of them is under
[known issues](../docs/known-issues.md).

Lost data and evidence:

- `up --hosts` keeps what was posted while it waited for other machines. A returning machine's losses break promise 1.
- A fleet has an identity, so a dead fleet's folder or a left-over machine can't wipe, export or feed the next. A forked child leaves a `Fleet` alone.
- A further shift checks before it writes, survives a signal at any moment, and keeps the last one's results. It reuses no `seq` or pose id, keeps
  data sets' tags apart, and takes no robot whose log differs from what it shared. Retired robots hand their evidence over.
- A replaced record stays until its successor is held, so a brief contact or a death during an upgrade no longer erases a peer's path. What a settled robot has heard is on its disk.
- An archive or notes are discarded only if they are damaged, not for a full disk, a lock or an I/O error.
- `read_log` yields the whole log or raises, linked logs read back, and every tool keeps extra fields.

Crashes and lock-outs:

- No valid closure or leaping step stops a robot or its peer, and a large post doesn't silence it. A robot starts on a restored backup, a shortened log, a damaged cache or a full disk.
- A full disk doesn't end a fleet, and a destroyed one doesn't block further shifts.
- Overlapping queries for remote poses are served in turn, and silent callers are dropped.
- A robot may have over 64 neighbours, and a pose that will never come doesn't stall the fleet.

Wrong answers:

- `relative`, `nearby` and `joint` cover both sides of a conflict, and give a tag that is only a hinge. `nearby` has a disputed tag at both its places.
- An answer holds a robot's closure to its own path at once.
- Misread tags, twin tags, a wrong or moved survey and a wheel slip no longer fold the map or cost a true prior. A tag that moves by 5 cm is disputed, if the sensor can tell.
- Rough ranges, ranges alone, cautious sigmas, a gyro's bias and measurements with no weight keep true measurements and honest error bars.
- Exact repeats count once at any age, and a more precise prior is no repeat.
- Surveys in a line, loosely seen tags, crowds of closures, promoted closures among agreed ones, gaps in ids and an upgrade from 0.2.0 end within 1 cm and 1 mrad in the cases that didn't.
- "Settled" waits for a neighbour that is catching up or just back, and `peer_age_s` doesn't fall without new evidence. A parked robot's status lists disputes.
- Partial priors, labelled keys, interleaved ids, rounded copies and iSAM's axes are read rightly, and RTAB-Map's exports, gzipped CBOR and drawings across the antimeridian are read at all.

Wrong reports:

- After a further shift, pages and exports have the right truth, ids, clock, grid and paths. `export` takes each tag from the best-informed robot.
- The live page's lags, ages and radio groups agree with the robots, on many machines too. The status has `own_age_s` for that. `report.html` goes by every answer.
- `sweep` leaves misread ids out of the map, scores a twin by its nearer place, and gives a floor that is one.
- The audit, `search` and `check` no longer pass late settling, unproved covariances, wrong headings, planners' wrong answers or refusals.

What the fixes cost:

| fix | cost |
| --- | --- |
| the main job, 400 robots for 15 minutes, one run each | it settles in 16.5 s, for 15.9. A robot-second takes 37 ms of CPU, for 30, and 4.2 kB, for 3.9. Memory is the same |
| 400 robots for 150 s, run alternately with 0.3.0; medians of three seeds | 18% more bytes, 13% more peak memory and 21% more CPU (0 to 34%). They are seen to be settled at 15.7 s, for 12.5, though the intervals overlap |
| path stays raw where under two tags are in view | it grows with the shift |
| crowds of closures go raw, and answers carry a gain | 14 bytes an answer; twice the bytes at 60 closures a robot-minute |
| every term has a mark of the whole log | 4% more bytes, at 40 robots |
| a robot solves before it says "settled", and now and then unasked | 15 to 55% more CPU, in virtual runs of 20 and 40 robots |
| `log.mark` is synced | 0.2 to 0.4 ms a post |
| repeats are known at any age | 8 bytes for each closure, prior or sighting of a peer |
| a flooded term goes in two parts | up to twice its bytes |
| rough sensors' path stays raw | 12 bytes a sighting |
| less of the widening for curvature is discounted | median sigmas of 1.1 to 1.4 times the batch's on five public pose graphs |
| a further shift is checked first | its input is read twice more. After a kill, a wipe or a retirement the robots meet first, for seconds in a small fleet and minutes in a large one |

## 0.3.0

New:

- `--from DIR` works a further shift in the same mine, with robots added or retired. `mine.seed` keeps the mine.
- Any measurement may be false: steps, priors and surveys too. Answers mark `disputed` tags and `anonymous` tracks, the status
  names `conflicts` and `noisy_robots`, and exact repeats count once.
- Real sensors: `noise.odometry_scale`, `noise.heading_bias`, `outliers.slips_per_min`, `outliers.wrong_priors`, `tags.moved` and
  `faults.dead_batteries`. `radio.*` applies to recordings and data sets.
- `sweep` gives true errors, sigmas in metres, the share of the map held, groups and staleness, with plots. It has `--vary`, and
  `--seed` to repeat a run. An exception is a failed row. Engines take parameters.
- `export` adds ellipses, paths, tunnels and the truth, keeps a data set's ids and clock, and reads stopped robots from disk. A run
  leaves `truth.json`.
- A robot whose only link keeps flapping stays up to date, and a link that reorders datagrams carries fewer of them twice.
- The live page lists who is behind and why, finds by id, marks disputed tags, and works by keyboard and touch. `report.html` maps
  each radio group's largest error.
- The audit tries a kill, a replay and a cut-off in every run. It fails kept false measurements, rejected true surveys, a missed
  truth, a false "settled" and anything over 30 s. The report has `state_floor_s`, dead robots and a shared channel's use.
- More is read: `EDGE2`, `EDGE3`, `POINT3`, `LANDMARK2`, `BR`, priors on positions, JRL's landmarks and CBOR, centre lines with a
  `crs` or `mine.join_crossings`, Unix times, `7.0` and `null`, and Slurm's and MPI's host lists.

Fixed:

- A robot that changes its only link stays in reach, and its peers no longer say "settled" without it.
- A survey that is given again is not flooded again, and a restart does not wait for the whole log to be read.
- A sum with no least cost can't crash a robot: it is left out, and the status lists its measurements as `unsound`.
- Paths that only lone sightings hold, as in MRCLAM, no longer keep whole turns from their odometry.
- Maps of mostly untagged mines stay within 1 cm of the batch solution.
- Thousands of closures at once settle in seconds, and a parked robot sends no more for more sightings.
- A shared channel no longer collapses (`driftmap robot` takes `--shared-channel`), and a slow, lossy link settles in time.
- True surveys are kept against biased odometry, and one robot's understated noise no longer harms its peers' maps.
- The audit no longer blames a robot for its own wrong minimum where paths with no priors hang from single surveys.
- "Settled" is true in mid-shift and after a wipe, and queries no longer change what a robot sends.
- In data sets, tags written as poses stay with their robot, each file's own `FIX` is no shared origin, and a matrix that rounding
  made indefinite keeps its weak direction. A recording whose clock jumps or whose pose ids restart is named.
- A robot survives abandoned queries, silent connections, unread answers, a full disk and a locked log, and leaves alone an
  archive that another program has open. It answers `HEAD`, and takes a body with a BOM.
- Kernels are compiled again after an upgrade or a power cut, and a read-only install starts.
- A machine may come back at a new address. Importing `driftmap.client` no longer limits the caller's BLAS threads.
- `driftmap search` tries deaths, lost caches and false measurements of every kind, and checks for lost evidence and a false
  "settled". A seed now names another case than in 0.2.0.

## 0.2.0

Faster and smaller:

- Pieces take about 60% of the bytes, and 400 robots about half the CPU. [The journal](release-0.2-figures.md) has the figures.
- Summaries overtake a long backlog once measurements stop.
- A large run is audited on all its machines, and `driftmap audit DIR` repeats an audit.

Fixed:

- Closures near the blind end of a tunnel could leave the map 2 cm off.
- A robot that is given different measurements after losing its disk withdraws its old records.
- A robot on an old disk answers for more of the poses that it still holds.

New: `--real-time S`; `GET /v1/pulse`; `backlog_s` and `engine.robots_summarised` in the status; `least_floor_s` in
`report.json`; `Setup.radio` and `Outbox.postponed` for engines.

Changed:
