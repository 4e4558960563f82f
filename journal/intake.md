# Folding records from their bytes

**Problem.** Every robot takes in every record: 40 a second at full size. The [first design](folding.md) decoded each
to a claim, solved and judged it, and then folded it through a 2 kB parcel. On the 16,600 records of a real 400-robot,
7-minute run, that cost 188 µs a record, and beliefs 75 s apart took 0.3 to 1.1 s. With synthetic claims, hour 8 had
150 MB of memory and 1.4 GB of scratch file, and took 225 s to load. Almost none of those claims needed judging:
they were one more pass through a known tunnel.

Times are CPU times on a shared machine, and moved by up to two times with its load.

## What we built (3b47b5f)

A batch of records goes from bytes to flat arrays, through a gate, and into the sums. Only the record is shelved.

| on the same records | first design (`v1`) | now |
| --- | --- | --- |
| taking in a record | 188 µs | 26 to 48 µs |
| a belief after 75 s of records | 0.3 to 1.1 s | 0.13 to 0.45 s (the solver got faster too) |
| loading them all, with one belief | 8.9 s | 1.3 s |
| scratch file | 17.6 MB | 2 MB |
| lines | 1,400 | 2,800 |

A knot has one pose, so all its factors are one exact quadratic in the points that the pose sees. That made a
kernel of 4 to 5 µs a knot possible. The price is that runs of poses joined by odometry, which the first design folded
up to 8 long, no longer fold. We expected sparse tags to suffer, but with a tag every 14 m, 98% of pieces still fold.

The gate also places new landmarks, so a robot that drives into new tunnel needs no judge either. It is safe because
it holds the map still, so its χ² is an upper bound on the judge's, and because failing it only means being judged.

## Choices

- **Record or parcel on the shelf.** By our count, decoded single-precision parcels would be 400 MB a robot at hour 8, and
  160 GB for a fleet; we didn't build them. Records are 145 MB, but summing a place again must read and decode them, which is
  60% of that work.
- **No hash table.** A knot has a row of 16 bytes, which is scanned once for a whole batch.
- **Judging a flood.** After a restart, no map exists to gate by. Judging every piece that failed the gate took 57 s for a
  million records. Judging each owner's first few and following on from them (7a58bee) took 45 s on a like load, and 34 s
  on a quieter one. The aim was 15 s. That needs sums that survive a restart, which we didn't build.

## How far the history shows

A real run of the first design once moved a landmark by 0.137 mm at a restart. We could not reproduce that (0.023 mm on
these records). It summed bent places again only once after a solve, and stopped solving at a step of 0.02 mm however
slowly the steps shrank. Both are gone: it now sums and solves until no place is bent. Two other causes we did find.

**The error grows with the map's sigma.** With one prior and no survey (sigmas to 200 m), two histories were 3.6 mm apart.
The error of a sum is an angle, of the order of its bend squared, and a floppy map gives it a long lever. The bend
allowed now shrinks as the root of the largest sigma, and the gap is 0.058 mm.

**A verdict on stale sums.** After a restart, two good surveys were rejected, which put the map 29 mm from the other
history's. They had been tested against sums that were allowed to bend by 0.02 rad while nobody was asking. It went away
when we made that 0.002 rad, and had a belief that newly rejects a measurement judged again on fresh sums.

## Summing again is the cost that remains

We guessed that it would fade within minutes. It is flat for the first hour, since a place that has twice the
knots bends half as much but costs twice as much. Letting busy places bend further saved little and cost much. Over 21 minutes:

| bend allowed, for a place of n knots | knots summed again, in both histories | between the histories |
| --- | --- | --- |
| 4 × 10⁻⁵ (chosen) | 150,000 | 0.019 mm, 0.018% |
| 5 × 10⁻⁵ | 137,000 | 0.037 mm, 0.018% |
| 5 × 10⁻⁵ (n/4)^¼, up to 10⁻⁴ | 118,000 | 0.072 mm, 0.029% |
| 5 × 10⁻⁵ (n/4)^½, up to 10⁻⁴ | 106,000 | 0.086 mm, 0.026% |
| 5 × 10⁻⁵ (n/2)^½, up to 1.2 × 10⁻⁴ | 87,000 | 0.32 mm, 0.032% |

The first row is from a later run, with 3% fewer records. The means set the limit, not the variances. A limit for each place, by its own lever, is the next thing to try.

## What went wrong

- The judge takes sums that share a landmark to be one body. When a removed piece left a single shared landmark, we
  relied on the solver to report a loose pivot, and it didn't. Now a gap in a thinly driven tunnel opens the places beside it.
- A belief named the frame of a folded pose but could not place it, which stopped a robot whose closure leaned on
  one. The fault search found that only with folding forced on from the first record: 2 of 60 schedules. After the
  fix (d884756), those and 240 more passed. The search does not force it by itself.
- Our first long benchmark added fresh noise to the same measurements again. The map grew sure of the first lap's errors
  and turned on its surveys. Later laps now take the first lap's belief as the truth.
