# What borrowed machines were asked

Each question was written down before its machines were started.

## One machine of 32 idle cores, 10 January 2027

**Question.** What do 400 real robots send and do after a connected stop and after a heal, and does each big change shorten the settling? The developers' own machine is shared by nine people's tests, so it can't say.
One machine of 32 cores is the least that holds the main job, and it is given back after each set of runs.
