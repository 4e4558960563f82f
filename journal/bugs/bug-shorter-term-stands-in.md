# After wipes and an old disk, 371 measurements of a live robot were in nobody's evidence

**Found by** the tester of a batch of fixes, a model, in one of five recorded runs of six real robots.

**How it showed.** A robot that had been wiped four times and put on two old disks left 5 s of its own logged path out of its answers. It said `stalled`, its peers
never settled, and a restart changed nothing. 0.4.0 is stuck on that disk too.

**Cause.** Traced on the saved disk. Two lives had made a term from seq 979, one to 1,703 and one to 2,094. Both have the same record, and the shorter was the live one. The
notes had the longer. A start saw a record with that number, and marked the noted term as flooded. So the robot counted those seqs as shared, and never sent them.

**Fix.** A shorter record doesn't stand for a longer term, which is then flooded again. The opposite order had been fixed just before. On the saved disk every measurement and pin is then in use.

**Cost.** None beyond that record.

**Not known.** How the shorter record came to outrank the longer. The load was not run again.

**Test.** `tests/engines/clustered/test_adopted_terms.py`.
