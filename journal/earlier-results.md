# Results of earlier releases

The results page had the first two sections until release 0.6, and the last two in that release. They are here for comparison with [today's](../docs/results.md).

## A whole shift

Forty robots worked for 8 hours at 14 times real speed, with false closures, misread tags, restarts, a death and a final split.

| hour | raw records | CPU, ms a robot-s | memory, MB | a solve, ms | a restart, ms | until its map, ms | backlog, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 107.0 | 34.3 | 50.4 | 115.4 | 170.1 | 511.7 | 0.0 |
| 2 | 113.0 | 37.8 | 55.8 | 157.5 | 231.9 | 770.5 | 0.0 |
| 3 | 113.5 | 39.8 | 60.0 | 201.6 | 273.7 | 1089.6 | 0.3 |
| 4 | 115.0 | 40.0 | 64.9 | 184.5 | 346.3 | 1016.8 | 0.2 |
| 5 | 124.0 | 40.8 | 69.6 | 199.4 | 417.3 | 1727.4 | 0.3 |
| 6 | 139.0 | 40.8 | 75.2 | 215.5 | 352.5 | 1414.0 | 0.3 |
| 7 | 162.0 | 41.9 | 78.7 | 245.3 | 436.8 | 1958.0 | 0.9 |
| 8 | 164.0 | 41.9 | 82.8 | 237.1 | 664.4 | 2073.8 | 0.7 |
| last / first | 1.53 | 1.22 | 1.64 | 2.05 | 3.91 | 4.05 |  |

Each row is one run of real processes. Promises 1 to 5 each held (y), broke (N) or went unchecked (?).
CPU is for a robot-second; it and memory are of the shift's last minute, unless the column says otherwise.

| run | promises | settled, s | last unsettled, s | floor, s | state floor, s | groups, hops | worst, mm | least sigma ratio | false kept, good rejected | staleness p50, p99, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| by-the-hour-83301 | yyyyy | 17.6 | 0.1 | 3.8 | 0.0 | 1, 5 | 1.0 | 1.000 | 0, 0 | 13, 33 |

| run | link p99, most, kbps | sent, kB a robot-s | ack p99, ms | worst feed lag, s | whole-run CPU, ms | peak memory p50, most, MB | CPU all, robots alone, ms | memory p50, most, MB | local map p50, p99, ms (count) | whole map p50, p99, ms (count) | restart p50, most, s | first map p50, most, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| by-the-hour-83301 | 4, 5 | 1.96 | 120 | 13.1 | 41.7 | 98, 111 | 41.4, 39.6 | 86, 94 | 186, 754 (998) | 186, 645 (405) | 0.34, 0.80 | 1.23, 3.95 |

At c7f62b0, on 26 cores of AMD EPYC, 126 GiB:

```text
python -m benchmarks.full_size run by-the-hour --seed 83301 --speed 14 --out ...
```

## Public data sets

Three fleets ran at once on these cores, while the rest of the machine was busy.

| set | robots | promises | settled, s | floor, s | from batch, mm | mrad | cost | best known | rejected | sigma ratio: least | median | noise scale | sent, kB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| intel | 5 | held | 3.9 | 2.3 | 0.16 | 0.01 | 22.5021 | 22.5021 | 0 of 789 | 1.050 | 1.10 | 1.00 | 372 |
| CSAIL | 5 | held | 3.4 | 0.7 | 0.03 | 0.00 | 20.2018 | 20.2018 | 0 of 131 | 1.050 | 1.05 | 1.00 | 175 |
| MIT | 5 | held | 3.2 | 0.4 | 0.25 | 0.00 | 20.6035 | 20.6035 | 0 of 24 | 1.050 | 1.23 | 1.00 | 128 |
| kitti_05 | 5 | held | 2.6 | 0.3 | 0.07 | 0.00 | 78.5519 | 78.5519 | 0 of 70 | 1.048 | 1.05 | 1.00 | 98 |
| input_INTEL_g2o | 5 | held | 4.0 | 1.4 | 0.04 | 0.00 | 107.919 | 107.919 | 0 of 260 | 1.050 | 1.07 | 1.00 | 220 |
| manhattanOlson3500 | 5 | held | 3.5 | 1.8 | 0.04 | 0.00 | 73.0394 | 73.0394 | 0 of 2103 | 1.050 | 1.05 | 1.00 | 476 |
| city10000 | 5 | held | 20.8 | 16.3 | 0.01 | 0.00 | 255.994 | 255.994 | 0 of 10692 | 1.050 | 1.05 | 1.00 | 2,267 |
| smallGrid3D | 5 | held | 2.8 | 0.3 | 0.01 | 0.00 | 517.925 | 517.925 | 0 of 177 | 1.050 | 1.16 | 1.00 | 104 |
| sphere2500 | 5 | held | 7.6 | 4.7 | 0.03 | 0.00 | 675.701 | 675.701 | 0 of 2454 | 1.050 | 1.09 | 1.00 | 1,135 |
| parking-garage | 5 | held | 13.9 | 11.8 | 1.25 | 0.01 | 0.634192 | 0.634192 | 0 of 4619 | 1.050 | 1.05 | 1.00 | 1,572 |
| cubicle | 5 | **4 broken** | 34.1 | 12.2 | 0.00 | 0.00 | 1079.82 | 1454.66 | 10 of 11525 | 1.050 | 1.05 | 1.00 | 2,627 |
| unordered | 5 | held | 2.0 | 0.1 | 0.16 | 0.01 | 0.0579859 | 0.0579859 | 0 of 21 | 1.050 | 1.14 | 1.00 | 61 |
| dlr | 5 | held | 9.9 | 5.3 | 0.02 | 0.00 | 28428.8 | 28428.8 | 0 of 14313 | 1.050 | 1.50 | 1.42 | 1,344 |
| victoriaPark | 5 | held | 3.4 | 1.6 | 0.94 | 0.10 | 3092.06 | 3092.06 | 0 of 3644 | 1.044 | 1.05 | 1.00 | 400 |
| dgs_4robots | 4 | held | 2.0 | 0.2 | 0.00 | 0.00 | 2.77661 | 2.77661 | 0 of 112 | 1.050 | 1.10 | 1.00 | 53 |
| dgs_49robots | 49 | held | 16.1 | 0.2 | 0.01 | 0.00 | 30.2875 | 30.2875 | 0 of 728 | 1.050 | 1.40 | 1.00 | 6,174 |
| pcm_spoiled_8robots | 8 | held | 5.4 | 0.4 | 0.01 | 0.00 | 160.363 | 160.363 | 112 of 224 | 1.049 | 1.05 | 1.00 | 260 |
| mit_tunnels | 8 | held | 14.4 | 3.7 | 0.42 | 0.01 | 44645.7 | 2205.88 | 1682 of 4891 | 1.050 | 2.88 | 2.71 | 1,899 |
| kth_r3_00_d06_d09_d10_wifi | 3 | held | 4.7 | 0.2 | 0.19 | 0.00 | 1592.6 | 1615.02 | 72 of 663 | 1.050 | 1.08 | 1.00 | 679 |
| kth_r3_00_d06_d09_d10_proradio | 3 | held | 7.2 | 0.4 | 0.13 | 0.00 | 2615.35 | 2602.06 | 118 of 1277 | 1.050 | 1.07 | 1.00 | 804 |
| kth_r3_01_n01_n04_n05_wifi | 3 | held | 10.2 | 0.3 | 0.30 | 0.00 | 1212.21 | 1280.78 | 85 of 686 | 1.050 | 1.07 | 1.00 | 715 |
| ntu_r3_02_d02_n04_n13_wifi | 3 | held | 4.2 | 0.2 | 0.28 | 0.00 | 2187.7 | 2187.7 | 30 of 740 | 1.050 | 1.05 | 1.00 | 429 |
| ntu_r3_02_d02_n04_n13_proradio | 3 | held | 2.5 | 0.0 | 0.12 | 0.00 | 2637.53 | 2637.53 | 35 of 908 | 1.050 | 1.05 | 1.00 | 468 |
| MRCLAM_Dataset7 | 5 | **3, 4 broken** | - | 3.8 | 500.65 | 2041.90 | 16354.8 | 13868.5 | 122 of 42320 | 0.787 | 1.05 | 1.00 | 2,841 |

| set | error, m | told the outliers, m | ratio | coverage | told, at stated noise | false | precision | recall |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| manhattanOlson3500 | 1.179 | 1.179 | 1.000 | 100% | 100% | - | - | - |
| kth_r3_00_d06_d09_d10_wifi | 6.394 | 7.569 | 0.845 | 46% | 20% | 72 | 99% | 99% |
| kth_r3_00_d06_d09_d10_proradio | 3.575 | 3.840 | 0.931 | 84% | 87% | 119 | 100% | 99% |
| kth_r3_01_n01_n04_n05_wifi | 2.683 | 3.322 | 0.808 | 92% | 88% | 81 | 95% | 100% |
| ntu_r3_02_d02_n04_n13_wifi | 2.075 | 2.075 | 1.000 | 50% | 44% | 30 | 100% | 100% |
| ntu_r3_02_d02_n04_n13_proradio | 2.467 | 2.467 | 1.000 | 39% | 34% | 35 | 100% | 100% |
| MRCLAM_Dataset7 | 0.138 | 0.181 | 0.764 | 27% | 18% | - | - | - |

At 7144f7e, on 8 cores of AMD EPYC, 126 GiB:

```text
python benchmarks/data_sets.py $DRIFTMAP_DATA --jobs 3
```

## Large fleets, in 0.6.0

The main job: 400 robots in `underfold`, a flat mine, for 15 minutes. It ran once, on idle cores, and kept promise 4 with 0.1 s to spare. The [known issues](../docs/known-issues.md) have shorter runs that missed it.

Each row is one run of real processes. Promises 1 to 5 each held (y), broke (N) or went unchecked (?).
CPU is for a robot-second; it and memory are of the shift's last minute, unless the column says otherwise.

| run | promises | settled, s | last unsettled, s | floor, s | state floor, s | groups, hops | worst, mm | least sigma ratio | false kept, good rejected | staleness p50, p99, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| underfold-95127 | yyyyy | 29.9 | 19.3 | 14.7 | 1.7 | 1, 36 | 2.3 | 1.002 | 0, 0 | 16, 32 |

| run | link p99, most, kbps | sent, kB a robot-s | ack p99, ms | worst feed lag, s | whole-run CPU, ms | peak memory p50, most, MB | CPU all, robots alone, ms | memory p50, most, MB | restart p50, most, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| underfold-95127 | 22, 51 | 5.98 | 223 | 4.4 | 54.6 | 111, 134 | 66.6, 64.0 | 110, 121 | 1.11, 1.11 |

At ed17f9c, on 32 cores of AMD EPYC, 126 GiB:

```text
python -m benchmarks.full_size run underfold --seed 95127 --settle 45 --out ...
```

## Public data sets, in 0.6.0

Two fleets ran at once on these cores, while the rest of the machine was busy, so the times are longer than idle cores would give. The run was stopped before its table of errors from the truth.

| set | robots | promises | settled, s | floor, s | from batch, mm | mrad | cost | best known | rejected | sigma ratio: least | median | noise scale | sent, kB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| intel | 5 | held | 4.4 | 2.3 | 0.15 | 0.01 | 22.5021 | 22.5021 | 0 of 789 | 1.050 | 1.10 | 1.00 | 382 |
| CSAIL | 5 | held | 3.5 | 0.8 | 0.04 | 0.00 | 20.2018 | 20.2018 | 0 of 131 | 1.050 | 1.05 | 1.00 | 184 |
| MIT | 5 | held | 3.5 | 0.4 | 0.25 | 0.00 | 20.6035 | 20.6035 | 0 of 24 | 1.050 | 1.23 | 1.00 | 130 |
| kitti_05 | 5 | held | 3.3 | 0.4 | 0.07 | 0.00 | 78.5519 | 78.5519 | 0 of 70 | 1.050 | 1.14 | 1.00 | 121 |
| input_INTEL_g2o | 5 | held | 4.9 | 1.4 | 0.04 | 0.00 | 107.919 | 107.919 | 0 of 260 | 1.050 | 1.07 | 1.00 | 242 |
| manhattanOlson3500 | 5 | held | 5.1 | 2.1 | 0.04 | 0.00 | 73.0394 | 73.0394 | 0 of 2103 | 1.050 | 1.05 | 1.00 | 497 |
| city10000 | 5 | held | 20.9 | 16.5 | 0.01 | 0.00 | 255.994 | 255.994 | 0 of 10692 | 1.050 | 1.05 | 1.00 | 2,301 |
| smallGrid3D | 5 | held | 2.8 | 0.3 | 0.01 | 0.00 | 517.925 | 517.925 | 0 of 177 | 1.050 | 1.16 | 1.00 | 107 |
| sphere2500 | 5 | held | 11.0 | 4.6 | 0.03 | 0.00 | 675.701 | 675.701 | 0 of 2454 | 1.050 | 1.09 | 1.00 | 1,168 |
| parking-garage | 5 | held | 13.8 | 12.1 | 1.25 | 0.01 | 0.634192 | 0.634192 | 0 of 4619 | 1.050 | 1.05 | 1.00 | 1,584 |
| cubicle | 5 | **4 broken** | 41.9 | 12.4 | 0.00 | 0.00 | 1052.26 | 1454.66 | 30 of 11525 | 1.050 | 1.06 | 1.00 | 2,658 |
| unordered | 5 | held | 2.8 | 0.1 | 0.16 | 0.01 | 0.0579859 | 0.0579859 | 0 of 21 | 1.050 | 1.14 | 1.00 | 66 |
| dlr | 5 | held | 29.4 | 5.8 | 0.02 | 0.00 | 28428.8 | 28428.8 | 0 of 14313 | 1.219 | 12.41 | 1.42 | 1,422 |
| victoriaPark | 5 | held | 12.4 | 1.9 | 2.26 | 0.17 | 3092.06 | 3092.06 | 0 of 3644 | 1.051 | 4.16 | 1.00 | 457 |
| dgs_4robots | 4 | held | 2.3 | 0.3 | 0.00 | 0.00 | 2.77661 | 2.77661 | 0 of 112 | 1.050 | 1.10 | 1.00 | 56 |
| dgs_49robots | 49 | held | 12.7 | 0.7 | 0.01 | 0.00 | 30.2875 | 30.2875 | 0 of 728 | 1.050 | 1.40 | 1.00 | 6,758 |
| pcm_spoiled_8robots | 8 | held | 3.7 | 0.4 | 0.01 | 0.00 | 160.363 | 160.363 | 112 of 224 | 1.050 | 1.05 | 1.00 | 274 |
| mit_tunnels | 8 | **4 broken** | 118.4 | 3.8 | 0.63 | 0.01 | 47885.4 | 2205.88 | 1637 of 4891 | 1.050 | 3.09 | 2.77 | 1,981 |
| kth_r3_00_d06_d09_d10_wifi | 3 | **4 broken** | - | 0.7 | 0.18 | 0.00 | 1792.24 | 1615.02 | 69 of 663 | 1.050 | 3.55 | 1.00 | 612 |
| kth_r3_00_d06_d09_d10_proradio | 3 | **4 broken** | 61.0 | 0.7 | 0.12 | 0.00 | 2736.42 | 2602.06 | 116 of 1277 | 1.050 | 3.03 | 1.00 | 733 |
| kth_r3_01_n01_n04_n05_wifi | 3 | **4 broken** | - | 2.1 | 0.30 | 0.00 | 1192.86 | 1280.78 | 85 of 686 | 1.050 | 1.09 | 1.00 | 695 |
| ntu_r3_02_d02_n04_n13_wifi | 3 | held | 13.9 | 0.4 | 0.29 | 0.00 | 2187.7 | 2187.7 | 30 of 740 | 1.050 | 1.60 | 1.00 | 393 |
| ntu_r3_02_d02_n04_n13_proradio | 3 | **4 broken** | 12.2 | 0.1 | 0.14 | 0.00 | 2637.53 | 2637.53 | 35 of 908 | 1.050 | 1.54 | 1.00 | 425 |
| MRCLAM_Dataset7 | 5 | **4, 5 broken** | - | 1.7 | - | - | - | 13868.5 | 0 of 0 | 1.050 | - | 1.00 | 1,187 |

At 522aa6a, on 4 cores of AMD EPYC, 126 GiB:

```text
python benchmarks/data_sets.py $DRIFTMAP_DATA --jobs 2
```
