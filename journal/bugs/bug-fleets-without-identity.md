# L3: one fleet was taken for another

**Found by** the clients' tester, a model, in two ways. `fault` and `export`, given a killed fleet's folder, wiped and exported
the next fleet on its ports. And a machine left over from one fleet poured its map into the next, which had the same key.

**Cause.** On many machines `fleet_id` was a hash of the options, datagrams were sealed with the key alone, and a folder's fleet
counted as running unless a local pid said otherwise. Machine 0 never gave way.

**Fix.** `fleet/roster.py`: each machine takes a random name when it first joins, and keeps it in `run.json` with the others'.

- Two machines are strangers if either knows another name for the other's index. One that is starting gives way.
- Packets between relays begin with a tag of the sender's name, and only names in the roster are heard.
- `fleet_id` is the name and a number drawn at each start. The control port states it in a header of every answer, a 401 too, and
  a folder's fleet is running only if that header agrees. `export` checks the other machines in the same way.
- A name begins with a hash of the folder's path. So a machine that has lost its folder gets its place back, and a new `--out` doesn't.
- `--overwrite` is refused while the folder's fleet answers on another machine.

**What lost.** One random id for the whole fleet, drawn by the machine that starts the clock. Two machines that each start alone,
after `--patience`, would draw two ids and be strangers for good. Merging ids needs a record of who has met whom, which is the roster.

**Left.** If a folder is deleted by hand, and the same command is given while another machine still runs, that is a return, not a
new fleet. Nothing can tell the two apart.

**Tests.** `tests/fleet/test_identity.py`. **Cost:** 8 bytes a packet between relays, never on the air; one local call whenever a
command opens a folder. Machines of 0.3.0 can't join those of this release.
