# The journal

Each file records one design decision: the problem, the options with their numbers, and what failed. Figures are of the commit at which they were
taken. [Limits](limits.md) has what no design could lift, [leads](leads.md) what was seen once, and [`bugs/`](bugs) the story of each bug. Three more were
[looked at](looked-at.md), and changed nothing.

## Ten to read first

1. [Why textbook belief propagation is only the baseline](textbook-gbp.md)
2. [Sums by place](sums.md), which keep the map's size apart from the shift's length
3. [Which path is summed](summed-or-raw.md)
4. [Custody of a sum](custody.md), and so why nothing counts twice
5. [Closures](closures.md)
6. [One cost for rival explanations](one-cost.md) of a false measurement
7. [Flooding over thin links](exchange-flooding.md)
8. [Where the time goes](where-the-time-goes.md) in the main job
9. [What borrowed machines were asked](borrowed-machines.md), with the whole shift
10. [What no design could lift](limits.md)

## Sums, pieces and custody

- [Why textbook belief propagation is only the baseline](textbook-gbp.md)
- [Sums by place](sums.md)
- [Which path is summed](summed-or-raw.md)
- [What a robot publishes about its path](pieces.md)
- [Where a new piece is linearised](piece-shape.md)
- [Making a piece smaller](piece-bytes.md)
- [The bytes of sums, and rounding that can be proved](sum-bytes.md)
- [Raw pieces that stay right without their owner](raw-pieces.md)
- [Summing once in a floppy map](floppy-maps.md)
- [A tag that a piece barely sees](barely-seen-tags.md)
- [Raw records that were made for nothing](needless-records.md)
- [Custody of a sum](custody.md)
- [What each robot must still say after the stop](the-last-increment.md)
- [A path that costs the same at hour 8](own-path.md)
- [Own poses from a belief that has none of them](own-poses.md)
- [Error bars that allow for curvature](curvature.md)
- [Curvature in joint covariances](relative-covariances.md)
- [Summing path at a truck's speed](fast-path.md)
- [Raw path is a waiting room](retiring-path.md)
- [Why old passes through an untagged tunnel stay raw](untagged-stretches.md)
- [The mouth of an untagged tunnel](fringes.md)
- [Where `deep` spends its time](cost-of-deep.md)
- [A loader's stand stays raw if it has closures](stands.md)
- [A custodian that is short of cores still joins its sums](slow-custodians.md)
- [Shorter accounts](short-accounts.md)
- [A robot's own history stays on its disk](history-on-disk.md)
- [The newest pose, every peer's last pose, and a route's clearance](where-is-everyone.md)
- [Raw records are no longer summed](no-retirement.md)
- [After every datagram, a robot still uses all that it used before](nothing-leaves-the-belief.md)
- [Path on ground that earlier passes have mapped](trodden-ground.md)
- [Odometry from keyframes is turned into steps before a robot sees it](keyframes-as-steps.md)

## Closures

- [Closures: pull, promote, and what lies between](closures.md)
- [Closures as two small letters](closure-letters.md)
- [Closures again: ends that follow pins, on pages](closure-ends.md)
- [One rule for promotion, and why a closure's term still has no Λ](promotion.md)
- [Tilts: the vertical as one more landmark, and how inclinometers are judged](tilts.md)
- [A closure's term needs the peer's path](separator-sums.md)
- [A keeper for each closure's end](keepers-of-ends.md)
- [A peer's poses follow those that a pin drags](dragged-closures.md)
- [A promoted closure retires](retiring-closures.md)
- [Closures that were not agreed in time](letters-in-time.md)
- [Ten thousand closures among six robots](throngs.md)

## A long shift

- [The budget: counting what grows](budget.md)
- [One record of hearsay for each absent robot](hearsay.md)
- [What long accounts cost, and the format that would end their growth](long-accounts.md)
- [Being behind makes no further work](being-behind.md)
- [Clean pieces that stayed raw](clean-pieces-that-stayed-raw.md)
- [Where the time goes after the stop](where-the-time-goes.md)
- [A clock that follows the cores, and a shift that can stop](steered-clock.md)
- [Closures that wait for an absent peer](closures-that-wait.md)
- [What borrowed machines were asked, and eight hours of 80 robots](borrowed-machines.md)
- [What still grew on known ground](old-ground.md)
- [What a robot holds and does late in a shift](late-in-a-shift.md)
- [False pauses, which made old ground promote closures](false-pauses.md)
- [The last word of a heal](last-word.md)
- [A further shift on many machines](shifts-on-many-machines.md)
- [A mine of 300 km, and 2,000 robots](a-larger-mine.md)

## Lost disks, clocks and upgrades

- [When one peer knows more of a robot than the rest](minorities.md)
- [The robot's log](robot-log.md)
- [Restarts, and what a belief may depend on](restarts.md)
- [A restart leaves no sum and no term behind](joining-after-restarts.md)
- [Taking a term out of a sum](receipts.md)
- [A pin that only the shorter telling has](rough-pins.md)
- [A log that ends before what it has shared](short-logs.md)
- [A joint that would fold a path onto a twin tag](twin-in-a-chain.md)
- [Two logs under one id](two-logs-of-one-id.md)
- [Clocks that step](clock-steps.md)
- [Opening a folder of 0.2.0](upgrade.md)
- [The log names its writers, and time tells two drives apart](writers-and-breaks.md)
- [Answering on a disk that is empty, damaged or slow](troubled-disks.md)
- [A closure belongs to a drive by the evidence](closures-by-evidence.md)
- [Who keeps an id](who-keeps-an-id.md)
- [Two bits of every measurement, for two neighbours](trails.md)
- [Two tellings of one path meet](joining-two-tellings.md)
- [A holder cuts one life's raw piece where another life has](recutting.md)

## False measurements

- [One cover for any sensor that disagrees with the others](one-cover.md)
- [A camera's mount is an unknown of the calibration](camera-mounts.md)
- [Ground that a wrong tag size strains](strained-ground.md)
- [Tags that have moved a little](nudged-tags.md)
- [A row of doubtful steps is one rival](rivals-in-a-row.md)
- [The calibration is a rival to every fault](calibration-as-a-rival.md)
- [Judging closures: growth with exact tests, against GNC](outlier-judging.md)
- [One cost decides between rival explanations](one-cost.md)
- [A verdict has no history](verdicts-without-history.md)
- [Verdicts that rest on a few sightings](weak-witnesses.md)
- [Scattered false sightings on new ground](scattered-misreads.md)
- [When a prior, a tag or a sigma is what's wrong](false-anchors.md)
- [A stretch of odometry is a rival explanation](false-odometry.md)
- [Saying what nothing checks](protection-levels.md)
- [One tag in two places](two-places.md)
- [A tag that moves a little: three tests must agree on what they can see](small-moves.md)
- [A noisy robot leaves its own sightings out, and issues its steps apart from them](noisy-robots.md)
- [Ranges alone, and their mirror images](mirror-images.md)
- [A file's landmark edges are trusted](trusted-sightings.md)
- [Trust ends at 100 sigma](limits-of-trust.md)
- [A sensor's calibration is an unknown, not a fault](calibration.md)
- [Where an owner has no fit, the belief finds its camera's errors](lone-sightings.md)
- [The belief finds the errors of a drive with keyframes](keyframe-errors.md)
- [Tag sizes, late cameras, askew inclinometers and jitter](cameras-and-jitter.md)
- [Ties that were lost in silence](silent-ties.md)
- [Ties that no contest saw](ties-that-no-contest-saw.md)
- [Strays, rough steps, long spins and short runs](strays-and-rough-steps.md)
- [A survey that supersedes others](superseding.md)
- [A conflict's other side is solved](solving-the-other-side.md)
- [A sensor's error is covered by the weight of the evidence for it](weight-of-evidence.md)
- [The steps beside a slip are covered by solving with them freed](suspect-steps.md)
- [A moved tag is found by all its sightings together](moves-by-all-sightings.md)
- [A surveyed tag that moves, and is seldom seen](moves-since-a-survey.md)
- [False surveys of plan or height alone are found by solving each placing](partial-surveys.md)

## The solver

- [The solver under the shared graph](sparse-solver.md)
- [One sparse form for sums and factors](block-solver.md)
- [A solve that neither full nor damped steps finish](folded-paths.md)
- [Odometry that says nothing of roll and pitch](loose-roll-and-pitch.md)
- [The fixed cost of a belief](belief-cost.md)
- [A belief in fewer passes](fronts.md)
- [A snapshot from nothing](snapshot-cost.md)
- [Odd logs: looking for input that stops a robot](odd-logs.md)
- [Giving up, and saying so](giving-up.md)

## The radio

- [Flooding: pull or push](exchange-flooding.md)
- [Sessions, pacing and letters](exchange-links.md)
- [Trees, tables and naps](exchange-trees.md)
- [Sums as replicated logs](exchange-sums.md)
- [The archive in blocks](exchange-archive.md)
- [A leaner exchange, and catching up](exchange-lean.md)
- [What goes first on a full link](exchange-express.md)
- [Ticks and following: the radio's CPU](exchange-ticks.md)
- [One channel for all in range](exchange-shared-channel.md)
- [Repeats on slow links](repeats-on-slow-links.md)
- [The transport after the stop, and in a heal](exchange-at-the-stop.md)
- [One word after the stop, and fewer on the way](fewer-states.md)
- [A false closure need not cross the mine](distant-false-closures.md)
- [What a heal must carry, early in a shift and at its end](bytes-of-a-heal.md)

## Processes and their costs

- [How far each cost is from its limit](roofline.md)
- [How a fleet's processes are arranged](fleet-processes.md)
- [Coordinating many machines](many-machines.md)
- [HTTP on aiohttp alone, and what callers may hold](callers.md)
- [What a robot costs before its engine does anything](robot-cpu.md)
- [Where a robot's memory goes](robot-memory.md)
- [Sharing a full machine between engines and everything else](overload.md), [overload that fed itself](bugs/bug-overload-feeds-itself.md) and [why fragments rejoin slowly](bugs/bug-fragments-rejoin-slowly.md)
- [One clock for a fast shift](shift-clock.md)
- [Compiling for the first run](first-run.md)
- [Where the settle time goes](settling.md)
- [Where the settle time goes with sums](settling-at-400.md), and [why the main job settled late](bugs/bug-the-main-job-settles-late.md)
- [A client may say that its measurements pause](announced-pauses.md)
- [Fewer and cheaper steps](fewer-steps.md)
- [What a solve costs, and what is left](cost-of-a-solve.md)
- [Running at full size](full-size.md)
- [What grows with the shift](long-shift.md)
- [What the fixes of release 0.5 cost at size](cost-of-the-fixes.md)
- [Against iSAM2](isam2.md)
- [Containing a failure of the engine](containing-failures.md)
- [`/v1/pose` is quick only where that is known to be safe](quick-only-where-safe.md)
- [What the fixes of release 0.6 cost at size](cost-of-release-0-6.md)
- [Results of earlier releases](earlier-results.md)
- [`/v1/nearby` and `/v1/relative` without a solve](planners-without-a-solve.md)
- [Quick trials of speed that lost, or were left](trials-that-lost.md)

## Inputs, exports and the page

- [Routes are drawn backwards from the end of the shift](mine-routes.md)
- [A robot's stream is a function of a counter](mine-streams.md)
- [A drawn mine's tags hang by chainage, and a fleet keeps the ones that it has](drawn-mines.md)
- [Readers return edges, and one place gives them to robots](readers.md)
- [What a reader trusts, where the file doesn't say](trust-in-files.md)
- [What 24 public sets found that the simulated mine had not](real-data.md)
- [Reading ROS bags](bags.md)
- [Reading files that people really have, and giving the map back in their terms](files-and-exports.md)
- [The live page: watching a fleet without disturbing it](live-page.md)
- [What the page calls old, and whom it calls behind](page-ages.md)
- [What the tools told an operator wrongly](operator-answers.md)
- [The scenario `deep`](deep-scenario.md)
- [Fixed radios are robots with no log](fixed-radios.md)
- [Vehicles that come and go](joining.md)
- [A live bridge on the bag reader's rules](live-bridge.md)
- [Reading a bag strictly](strict-bags.md)
- [The free space of a drawn mine](free-space.md)
- [The grid belongs to the fleet](fleets-grid.md)
- [One tag places a vehicle](tag-poses.md)
- [Planning a mine with no engine](planning.md)
- [Problems for other solvers, and their scores](other-solvers.md)

## Checking, and the code itself

- [A second reading of the scenarios, the audit's allowances and the promises](second-reading-of-scenarios-and-allowances.md)
- [The schedules that still failed in 0.7](last-schedules-of-0.7.md)
- [Why the source is 8,000 lines over its cap](size-of-the-source.md)
- [The switches that are off by default](switches.md)
- [The known losses and wrong answers of 0.6.0, row by row](known-bugs-of-0.6.md), with the second readings of the [losses](second-reading-of-losses.md) and the [error bars](second-reading-of-error-bars.md)
- Later second readings: of [sensors and solves](second-reading-of-sensors-and-solves.md), [drives and states](second-reading-of-drives-and-states.md), [clocks and steps](second-reading-of-clocks-and-steps.md), and [the rest](second-reading-of-the-rest.md)
- [A robot's test of its sensors is as sharp as a central one](as-sharp-as-the-oracle.md)
- [Judging schedules with new drives](judging-new-drives.md)
- [Grouping the engine's modules by job](layout.md)
- [The audit's batch solve](audit-batch.md)
- [An audit of 25 million measurements](audit-scale.md)
- [An audit that no one machine holds](audit-many-machines.md)
- [On MRCLAM it was the audit that was in a false minimum](audit-twisted-minimum.md)
- [Making the audit strict](strict-audit.md)
- [An honest interval for coverage](coverage-intervals.md)
- [Measuring the settle time from outside](watching.md)
- [The fault search](fault-search.md)
- [The independent check](independent-check.md)
- [An independent check of the planners' calls under faults](planners-under-faults.md)
- [Power losses on real machines](real-power-losses.md)
- [A check of the judges, tests and limits that changed after f84919f](check-of-changed-judges.md)
- [Breaking the verdicts](breaking-the-verdicts.md)
- [Trying to break two logs of one id](breaking-second-lives.md)
- [Trying to break retirement](breaking-retirement.md)
- [Trying to break tilts, calibration, `supersedes` and the newest poses](breaking-tilts-and-poses.md)
- [Trying to break joined sums, rejections by the map, and the wider calibration](breaking-joined-sums.md)
- [Small fleets drawn from a seed](small-fleets.md)
- [Narrower excuses for the judges](narrower-excuses.md)
- [A check of the tighter judges](check-of-the-tighter-judges.md)
- [A check of the changed verdicts, tests and judges](check-of-changed-verdicts.md)
- [A check of the tests, judges and promises that changed after e5714dc](check-of-changed-times.md)
- [A check of the tests, judges and promises that changed after cdca4f3](check-of-the-last-changes.md)
- [A check that shares no code](outsiders-check.md)
- [A newcomer follows the reading path](reading-path.md)

## Releases

- [Every change of each release](releases.md)

## Designs that have been replaced

- [The engine of release 0.2](release-0.2-design.md)
- [The figures of release 0.2](release-0.2-figures.md)
- [Folding: a graph the size of the map](folding.md)
- [Folding records from their bytes](intake.md)
- [Catching up: summaries that stand in for records](catching-up.md)
- [Which records a review builds again](review-cost.md)
- [Warm rulings that agree with cold ones](warm-rulings.md)
