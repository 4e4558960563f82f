# A newcomer follows the reading path

A model that had seen none of the code read `how-it-works.md`, and then followed the path in `contributing.md` at e6bb9a72.
It read `front.py`, `engine.py` and `mapper.py` in large part, and of the other files the docstrings and the functions that it took for their entries.

## One sighting's way, as it understood it

`Front.posting` syncs the batch to the log and acknowledges it. The next `Inbox` takes it to `Back.feed`, and so to `Mapper.measure` and `Path.add`, which only files it in a block.
In a later `Mapper.step`, the planner cuts a piece, screens it and fits it. `Summand.terms` eliminates the poses, which leaves a Gaussian on the tags, and a joint to the path before.
`Delivery.add_path` restates that in lengths and angles, addresses it to one sum for good, and sends it by letter until that sum is seen to cover its `seq`s.
The custodian adds it, and returns an increment, which its exchange syncs and floods. On a peer, the increment comes in an `Inbox` too, and ends in `Holdings.add`.
Nothing is solved until somebody asks or a timer runs out. `choose` then takes sums and records that share no `seq`, `MapGraph.belief` tests and solves them, and the tag has moved.

## Where it got lost

| where | why | mended by |
| --- | --- | --- |
| everywhere | The 21 files had 8,554 lines, and the path didn't say where to enter one. `Holdings` alone has 39 public methods | The path names about 35 functions, and a test checks that they exist |
| between `front.py` and `back.py` | Nothing on the path calls `take_inbox` or `apply` | `robot/inline.py` is on the path |
| `engine.py`, `step` | Nearly all of it is about whose log this is. The advice to skip what a file imports from `identity` didn't help, since those objects are attributes with other names | The path says so, and goes straight to the mapper |
| `restating.py` | It was listed under cutting, but only the delivery and the belief call it. What it returns, a *share*, was explained nowhere | It is in step 4, with the word |
| from `ledger.py` to `holdings.py` | The path never said that the increment comes in through steps 1 and 2 again | It does |
| `choosing.py` | `believing.py` calls `choose`, which is in `evidence.py` | That file is named instead |
| from `believing.py` to `solver.py` | Neither names the other. All of `outliers` lies between them, and it took a search to find `map_graph.py` and `gating/state.py` | Step 6 |
| "boundary", "inner side", "issue", "increment" | The docstrings of `custodian.py` and `holdings.py` rest on these words, and the glossary lacked them | They are in the glossary |

One place is still hard. `Believer.outlook` is 120 lines, of which the ordinary way needs about five, and `Delivery.step` is similar.
The modules' docstrings were the best guide: each says what must hold, and why.
