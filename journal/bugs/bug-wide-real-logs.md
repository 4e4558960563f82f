# DLR and Victoria Park have wide error bars

**Seen.** On DLR the median sigma ratio rose from 1.50 to 14.08, and `run` called the poses' error bars inflated. On Victoria Park it rose from 1.05 to 4.05, and `run` passed.
The means were as good as before. We took robot 0's map apart, in virtual time:

| median over the batch's sigma | DLR | Victoria Park |
| --- | --- | --- |
| with the noise scale and the calibration | 4.36 | 2.53 |
| and with bending | 4.58 | 4.15 |
| and with conflicts | 14.25 | 4.15 |
| the same, over what the audit's own calibration and bending need | 1.41 | 0.71 |
| that figure for the five robots' poses | 2.09 to 2.69 (the limit is 2.13) | 0.51 to 0.71 |

**Wrong guess: that the calibration widens for nothing.** Each of DLR's five parts finds by itself that its wheels are 8 to 11% longer than its camera says, which moves the median tag by 0.8 m.
Each of Victoria Park's has a gyro that errs the same way, by 0.17 to 0.75 sigma a step, which moves the median tree by 9 m. The audit's separate estimate asks for more width on both.

**The cause on DLR** is a conflict over one piece, robot 2's poses 10230 to 10235. Freeing it saves a χ² of about 2,250, with or without the calibration. `strained` lists a piece that explains
a third of all pieces' χ². As stated they have 11,334, so the bias used to hide it. With the wheels' error taken out they have 5,710 to 6,286. Its cover triples every error bar.
The audit allows for strained steps only where no tag spans them, and only if they stand out from what the calibration explains.

**The test** in `test_real_logs.py` now passes. We did not trace which change mended it, nor measure the table again. The strain is real. DLR has three trusted sightings beyond a χ² of 2,700, while `BORNE` assumes that whatever pulls on a path has passed a test.
Raising that floor to the worst trusted claim's χ² would also hide a smaller true slip anywhere else, so a cure has to ask whether the piece is still strained without those claims.
