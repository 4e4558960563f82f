# The pages looked healthy while they did not know

**Found by** a tester, a model, in a browser. `tests/view/test_misleading_pages.py` has a test of each row, and runs with `-m long`.

| how it showed | cause | fix |
| --- | --- | --- |
| "Keeping up" beside news that was 9 minutes old | A lag counted only once a fresh solve had shown it | Meanwhile it "may be behind" |
| A green header with every vehicle out of reach | A relay in reach was enough | It warns, "no vehicle in reach" |
| A list of vehicles passed for whole | Nothing said otherwise | The summary says so |
| Find took `R1` for vehicle 1, which Kill would then hit | `r` was short for "robot" | Where there are fixed radios, it is their label, in the list of who is behind too |
| A survey made an old pose look fresh | Its age was that of the newest measurement | The time between the two is added |
| Picking a robot that is down flattened a 3D mine | Only that robot's map gave the dimension | The last known dimension stays |
| A lone robot that was cut off was "settled" | Only a second radio group counted | A fault counts too |
| A robot's page took a ramp for a level | It guessed from its tags' heights | A generated mine's levels come in the status. Elsewhere a level must be wider than a ramp at one height |
| A robot that was picked again showed its old map | The server kept that | It is dropped |
| An added vehicle was drawn only while picked | Paths were fetched only where no simulator ran | They are fetched for each robot that none places |

Ages in real seconds under `--speed 8` were not reproduced: each answer gives the shift's seconds. Only between two answers does the page count real ones.
