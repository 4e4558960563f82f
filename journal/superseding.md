# A survey that supersedes others

**Problem.** Measurements can't be withdrawn. A station that was booked 15 cm wrong stayed in a conflict with its check survey for good, and the map followed the wrong one.
A tag that was hung again 3 m on stayed at its old place, which had three passes for the new one's two, though a surveyor had booked it to 5 mm.

**Choice.** The judge sees one rank of a tag's surveys at a time, from the highest down (`outliers/superseding.py`). If it rejects all of that rank, the next gets its turn.
So the outcome depends only on what is held, and a mine with no such survey pays one look at each claim. A false one that has others below it costs one more selection in every belief, until a higher number replaces it.

| question | answer | why not otherwise |
| --- | --- | --- |
| is it judged beside those that it supersedes? | no | two old surveys of one wrong booking would outvote it (reasoned) |
| which of two places is it tested against? | the track that it fits best becomes the tag's hub, and the growth runs again | letting it in at the nearer place untested would take a survey that is 30 cm off (reasoned) |
| a new place that has only lone sightings | three that agree with the survey make it the present one | one could be a misreading |
| a tag that nobody has yet seen at its new place | the survey is rejected until somebody does | it has the data of a false survey |
| it fits both places, as beside one other survey at the same distance | the dispute stays, with a conflict | the map could be turned by the whole move |
| two at one number that agree within their noise | both are used, and listed as a conflict | the interface says that two which differ are one, and the list widens nothing |
| the wire | the rank goes before the tag's id, as a negative number | a new form would renumber those in stored records. Plain surveys keep their bytes and names |
| an old log with `"supersedes":"job 12"` as an extra field | it opens, as a plain survey. A new post of that gets 422 | a typed field would have made the log unreadable |

A survey that an earlier release shared with this field stays a plain one in its record. It has to be posted again.

**The audit** reads the ranks from the logs. It fails an answer that uses two ranks of one tag, that rejects such a survey though a track bears it out, or that disputes a tag which one has placed.
It excuses a rejected true survey only where a higher rank is in use. `driftmap search --aim check-surveys` draws corrections of false surveys, of moved tags and of sound ones, some false themselves, among all the faults.
