# The switches that are off by default

**The problem.** A switch that is off says that somebody weighed a gain against a cost. Most had a line on what they do, and none said why they are off, or where the figures are.

We listed every option of the commands, every setting and HTTP parameter, the environment variables, and the parameters that no caller passes. No switch hides an unfinished or losing design: those are patches in this folder.
These are the ones with a trade-off, and each now has it beside its definition.

| switch | it gains | it is off because | entry |
| --- | --- | --- | --- |
| `--shared-channel` | 24 robots that never settled on one channel do so in about 20 s | its naps delay news on separate links, and a robot can't tell which radio it has | [one channel](exchange-shared-channel.md) |
| `--relay` | 43% of a fixed radio's CPU in 3D | a relay refuses measurements | [fixed radios](fixed-radios.md) |
| `crowded`, which a fleet sets | a quarter of the main thread's CPU after the stop | a hop may wait 20 ms more | [overload](overload.md) |
| `--speed max` | 4.5 to 8 times real time, with 8 robots | news is staler, and calls are slower | [the steered clock](steered-clock.md) |
| `--real-time` | a fast shift's backlog drains before the settling is timed | it takes that long | [one clock](shift-clock.md) |
| `pause=true` | the seconds that a robot waits for a silence | each use cuts a piece | [pauses](announced-pauses.md) |
| `/v1/pulse?settled=true` | three quarters of the calls | the call is held | the same |
| `trusted` | two public sets reach their optimum, 1 m away | a misread id is believed | [trusted sightings](trusted-sightings.md) |
| `sightings=judged` | subtle wrong ids are rejected | the map leaves the file's optimum | [trust in files](trust-in-files.md) |
| `keyframes=steps`, for a recording | its path is summed | `seq`s change, and poses go | [keyframes](keyframes-as-steps.md) |
| a bag's `sigma_rad` | one tag places a vehicle | only a survey with a direction uses it | [one tag](tag-poses.md) |
| `stations.backbone_kbps` | half the bytes on the air | few mines have the cable | [fixed radios](fixed-radios.md) |
| `mine.join_crossings` | see below | | |
| `audit --every-answer` | see below | | |

**Crossings.** In a grid of five lines with no shared vertices, 320 of 400 m can't be reached without the switch, and all can with it. But a drawing with no heights can't show whether one drive passes over another.
A false junction gives routes and radio links through rock, and nothing would show it. A missing one shows as tunnel that can't be reached, and gets a note that names the switch.

**Every answer.** The robots of a settled group hold one evidence, which takes one batch solve. Unsettled ones may each hold another, so 400 robots could take 400 solves. The audit begins none after 300 s of those,
and calls a promise unchecked if that left an answer out. The switch lifts the limit. What it costs at 400 robots has not been measured.

**Left without a note** are those with nothing to weigh. Some choose an action or an output, as `--overwrite`, `--gzip`, `--json` and `--judge-only` do. Others describe a simulated mine, as its faults and noise do.
