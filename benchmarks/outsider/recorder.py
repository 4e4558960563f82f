"""Feeds a fleet of `driftmap up`, asks it, breaks it, and writes every call to `record.jsonl`.

The shift has two drives, each under faults and each followed by a rest. The fleet is split in halves from the
middle of the first drive until early in the second. In the second, all of it is killed and resumed.
After the last rest, old datagrams are replayed and robots are restarted.
"""

import asyncio
import json
import random
import shutil
import subprocess
import sys
import time
from collections import Counter, defaultdict
from contextlib import suppress

import aiohttp
import psutil

from benchmarks.outsider import rotations
from benchmarks.outsider.keyframes import KeyframeClient
from benchmarks.outsider.mine import Mine, Shift

FAULTS = "kill", "pause", "isolate", "wipe", "kill", "replay", "old disk", "isolate"
FAULT_GAP_S, POST_GAP_S, REST_S, PATIENCE_S, SILENCE_S = 2.5, 0.5, 75.0, 240.0, 60.0


def links_of(robots, drive_s, draw):
    """Each robot hears those 1 and 4 away, in a ring. A fifth of the links flap, 30 times a minute."""
    pairs = {tuple(sorted((a, (a + by) % robots))) for a in range(robots) for by in (1, 4)}
    for a, b in sorted(pair for pair in pairs if pair[0] != pair[1]):
        changes, is_across = {0.0: True}, (a < robots // 2) != (b < robots // 2)
        if draw.random() < 0.2:
            phase = draw.random()
            changes |= {at + phase: bool(at % 2) for at in range(2, int(drive_s) // 2 * 2 - 4)}
        if is_across:
            changes = {t: up for t, up in changes.items() if t < drive_s / 2}
            changes |= {drive_s / 2: False, drive_s + REST_S + 10: True}
        for t, is_up in changes.items():
            yield {"t": t, "a": a, "b": b, "up": is_up, "loss": 0.05, "duplicate": 0.05, "reorder": 0.05}


class Recorder:
    def __init__(self, folder, robots, dimension, seed, drive_s, port, domain):
        """With a DDS `domain`, the last robot is fed by the bridge."""
        self._folder, self._robots, self._drive_s, self._port = folder, range(robots), drive_s, port
        self._mine, self._draw = Mine(robots, dimension, seed), random.Random(seed)
        self._bridged = None if domain is None else robots - 1
        self._shift = Shift(self._mine, [x for x in self._robots if x != self._bridged], 2 * drive_s)
        self._file, self._vehicle = (folder / "record.jsonl").open("w"), None
        if domain is not None:
            from benchmarks.outsider.vehicle import Vehicle  # It needs the extra `ros`.

            self._vehicle = Vehicle(self._mine, self._bridged, domain, folder / "bridge", self._note)
        self._holds = defaultdict(asyncio.Lock)  # No post goes to a robot while its answers are compared.
        self._acknowledged, self._made = dict.fromkeys(self._shift.logs, -1), defaultdict(int)
        self._troubled, self._backups, self._restarts = set(), set(), defaultdict(int)
        self._began, self._earlier_s, self._is_asking, self._up = None, 0.0, False, None

    def _note(self, event, **fields):
        print(json.dumps({"event": event, "at": time.time(), **fields}), file=self._file)

    def _driven_s(self):
        if self._began and (since_s := time.time() - self._began) < self._drive_s:
            return self._earlier_s + since_s
        return None

    async def _call(self, robot, path, posted=None, **fields):
        """Returns the answer, or None. A status of 0 is a broken connection, and -1 a silence."""
        asked, status, body = time.time(), 0, None
        try:
            method, url = "GET" if posted is None else "POST", f"{self._urls[robot]}/v1/{path}"
            async with self._session.request(method, url, json=posted) as reply:
                body, status = json.loads(await reply.read()), reply.status
        except TimeoutError:
            status = -1
        except aiohttp.ClientError:
            pass
        if posted:
            fields["seqs"] = posted[0]["seq"], posted[-1]["seq"]
        event = "post" if posted is not None else "get"
        self._note(event, robot=robot, path=path, asked=asked, status=status, body=body, **fields)
        return body if status == 200 else None

    async def _order(self, do, *robots):
        asked, order = time.time(), {"fleet_id": self._fleet["fleet_id"], "do": do, "robots": robots}
        async with self._session.post(self._fleet["control_url"] + "/v1/faults", json=order) as reply:
            assert reply.status == 200, (order, await reply.text())
        for robot in robots:
            self._note("fault", do=do, robot=robot, asked=asked)
            self._restarts[robot] += do == "restart"

    async def _start_fleet(self):
        asked, listing = time.time(), self._folder / "fleet" / "fleet.json"
        command = [sys.executable, "-m", "driftmap", "up", self._folder / "links", "--out", listing.parent]
        command += [f"--base-port={self._port}", "--until-stdin-closes"]
        with (self._folder / "up.log").open("a") as log:
            self._up = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=log, stderr=log)
        while not listing.exists() or listing.stat().st_mtime < asked:
            assert self._up.poll() is None, "the fleet did not start: see up.log"
            await asyncio.sleep(0.05)
        self._fleet = json.loads(listing.read_text())
        self._urls = {x["id"]: x["url"] for x in self._fleet["robots"]}
        for robot in self._robots:
            self._note("fault", do="restart", robot=robot, asked=asked, of_fleet=True)
            self._restarts[robot] += 1

    async def _feed(self, robot):
        """After a failed post or a start it asks where to go on, and reads the log's end back."""
        log, is_sure, restarts = self._shift.logs[robot], False, 0
        client = self._mine.has_keyframes(robot) and KeyframeClient(self._urls[robot], log)
        await asyncio.sleep(self._draw.uniform(0, POST_GAP_S))
        while True:
            await asyncio.sleep(POST_GAP_S)
            driven_s, first = self._driven_s(), self._made[robot]
            due_s = driven_s or self._earlier_s + self._drive_s
            while self._made[robot] < len(log) and (m := log[self._made[robot]])["t"] < due_s:
                m["t"] += self._began - self._earlier_s
                self._made[robot] += 1
            if first < self._made[robot]:
                self._note("made", robot=robot, measurements=log[first : self._made[robot]])
            async with self._holds[robot]:
                if client:
                    is_new, restarts = restarts != self._restarts[robot], self._restarts[robot]
                    await self._offer(robot, client, is_new, driven_s is None)
                    continue
                if not is_sure or restarts != self._restarts[robot]:
                    restarts = self._restarts[robot]
                    if not (is_sure := await self._resume(robot)):
                        continue
                repeated = 5 * (self._draw.random() < 0.05)
                if (following := self._acknowledged[robot] + 1) < self._made[robot]:
                    batch = log[max(following - repeated, 0) : self._made[robot]]
                    path = "measurements" + "?pause=true" * (driven_s is None)
                    if is_sure := bool(reply := await self._call(robot, path, batch)):
                        self._acknowledged[robot] = reply["acknowledged"]
                if is_sure and driven_s and following > 1 and self._draw.random() < 0.01:
                    await self._call(robot, "measurements", [log[1] | {"t": log[1]["t"] + 1}], altered=True)

    async def _offer(self, robot, client, has_restarted, pauses):
        if has_restarted or self._acknowledged[robot] + 1 < self._made[robot]:
            asked, made = time.time(), self._made[robot]
            status, body = await asyncio.to_thread(client.offer, made, has_restarted, pauses)
            self._note("offer", robot=robot, path="keyframes", asked=asked, status=status, body=body)
            self._acknowledged[robot] = body["acknowledged"] if status == 200 else -1

    async def _resume(self, robot):
        if reply := await self._call(robot, "measurements", []):
            self._acknowledged[robot] = last = reply["acknowledged"]
            await self._call(robot, f"measurements?from={max(last - 199, 0)}&limit=200")
        return bool(reply)

    async def _read_back(self, robot, **fields):
        first = 0
        while reply := await self._call(robot, f"measurements?from={first}&limit=1000", **fields):
            if not (page := reply["measurements"] if isinstance(reply, dict) else reply):
                break
            first += len(page)

    async def _plan(self, robot, **fields):
        near = await self._call(robot, "nearby?origin=now&within=15", **fields)
        if near and near["landmarks"]:
            tag = self._draw.choice(near["landmarks"])["id"]
            await self._call(robot, f"relative?from=pose:now&to=landmark:{tag}", **fields)
            return tag
        return None

    async def _steer(self, robot):
        await self._call(robot, "pose")

    async def _watch(self, robot):
        await self._call(robot, "status")
        await self._call(robot, self._draw.choice(["snapshot", "snapshot", "robots"]))

    async def _keep_asking(self, ask, robot, gap_s):
        while True:
            await asyncio.sleep(self._draw.expovariate(1 / gap_s))
            if self._is_asking:
                await ask(robot)

    async def _watch_cores(self):
        while True:
            await asyncio.sleep(2)
            busy, own = psutil.cpu_percent(percpu=True), psutil.Process().cpu_affinity()
            self._note("cores", busy=sum(busy[core] for core in own) / len(own) / 100)

    async def _probe(self, robot, **fields):
        """Quick answers, and then a snapshot whose evidence has all of theirs."""
        fields["probe"] = f"{robot}@{time.time()}"
        async with self._holds[robot]:
            await self._call(robot, "status", **fields)
            await self._call(robot, "pose", **fields)
            if (tag := await self._plan(robot, **fields)) is not None:
                await self._call(robot, f"joint?landmarks={tag}&poses=now", **fields)
            await self._call(robot, "snapshot", **fields)
            if "rest" in fields:
                await self._call(robot, "map", **fields)
                await self._call(robot, "robots", **fields)
                await self._call(robot, f"poses?robot={robot ^ 1}&from=0&to=40&step=20", **fields)
            await self._call(robot, "status", **fields)

    async def _break(self, fault, robot, down_s):
        disk, backup = self._folder / "fleet" / "robots" / str(robot), self._folder / "backups" / str(robot)
        if fault == "replay":
            await self._order(fault, robot)
        elif fault in ("pause", "isolate"):
            await self._order(fault, robot)
            await asyncio.sleep(down_s)
            if fault == "isolate":
                await self._probe(robot)
            await self._order("resume" if fault == "pause" else "heal", robot)
        else:
            held = await self._call(robot, "pulse")
            await self._order("kill", robot)
            await asyncio.sleep(down_s / 2)
            if fault == "wipe":
                await self._order(fault, robot)
            elif fault == "old disk":
                shutil.rmtree(disk)
                shutil.copytree(backup, disk)
                self._note("fault", do=fault, robot=robot, asked=time.time())
            elif robot not in self._backups and robot != self._bridged:
                shutil.copytree(disk, backup)
                self._backups.add(robot)
            await self._order("restart", robot)
            if held and held["measurements"] and fault != "kill":
                self._clients.create_task(self._ask_first(robot, held["measurements"]))
        self._troubled.remove(robot)

    async def _ask_first(self, robot, held):
        """For the first map after a lost disk, which had so many measurements."""
        restarts = self._restarts[robot]
        while restarts == self._restarts[robot] and not await self._call(robot, "snapshot", held=held):
            await asyncio.sleep(POST_GAP_S)

    async def _trouble(self, seconds):
        """The busy robots and the bridge's are struck more often. Every fault is undone when it returns."""
        until, count = time.time() + seconds, self._draw.randrange(len(FAULTS))
        async with asyncio.TaskGroup() as tasks:
            while (left_s := until - time.time()) > FAULT_GAP_S:
                fault, count = FAULTS[count % len(FAULTS)], count + 1
                free = set(self._backups if fault == "old disk" else self._robots) - self._troubled
                if free := sorted(free - {self._bridged} if fault == "wipe" else free):
                    odds = [4 if self._mine.is_busy(x) or x == self._bridged else 1 for x in free]
                    self._troubled.add(robot := self._draw.choices(free, odds)[0])
                    tasks.create_task(self._break(fault, robot, min(self._draw.uniform(2, 16), left_s - 2)))
                if count % 2:
                    asked = [x for x in self._robots if self._mine.is_busy(x) or count % 4 == 1]
                    self._clients.create_task(self._probe(self._draw.choice(asked)))
                await asyncio.sleep(FAULT_GAP_S)

    async def _restart_bridge(self, after_s):
        if self._vehicle:
            await asyncio.sleep(after_s)
            self._vehicle.kill_bridge()
            await asyncio.sleep(3)
            self._vehicle.start_bridge(self._urls[self._bridged])

    async def _rest(self, name, groups, until):
        """Each robot is asked whenever all of its group say that they have settled, until they stay so."""
        await asyncio.sleep(self._began + self._drive_s - time.time())
        self._is_asking = False
        await asyncio.sleep(2 * POST_GAP_S)
        while time.time() < until and any(last + 1 < self._made[x] for x, last in self._acknowledged.items()):
            await asyncio.sleep(0.1)
        self._note("rest", name=name, groups=[list(group) for group in groups])

        async def settle(group):
            while time.time() < until:
                said = await asyncio.gather(*(self._call(x, "pulse", rest=name) for x in group))
                if all(x and x["settled"] and x["reach"] == len(group) for x in said):
                    self._note("settled", name=name, group=list(group))
                    break
                await asyncio.sleep(0.5)
            await asyncio.gather(*(self._call(x, "snapshot", rest=name) for x in group))
            await asyncio.gather(*(self._probe(x, rest=name) for x in group))

        await asyncio.gather(*map(settle, groups))

    async def _work(self):
        robots, drive_s, half = self._robots, self._drive_s, len(self._robots) // 2
        self._is_asking = True
        await asyncio.gather(self._trouble(drive_s), self._restart_bridge(drive_s / 2))
        await self._rest("split", [robots[:half], robots[half:]], self._began + drive_s + REST_S - 10)
        await asyncio.sleep(self._began + drive_s + REST_S - time.time())
        self._began, self._earlier_s, self._is_asking = time.time(), drive_s, True
        await self._trouble(drive_s / 3)
        for robot in robots:
            self._note("fault", do="kill", robot=robot, asked=time.time(), of_fleet=True)
        self._up.kill()
        await asyncio.sleep(3)
        await self._start_fleet()
        await asyncio.sleep(5)
        left_s = self._began + drive_s - time.time()
        await asyncio.gather(self._trouble(left_s), self._restart_bridge(left_s / 3))
        await self._rest("whole", [robots], time.time() + PATIENCE_S)
        await self._order("replay", *robots)
        await self._order("restart", *robots[::5])
        await asyncio.sleep(3)
        await self._rest("replayed", [robots], time.time() + PATIENCE_S)
        for robot in robots:
            await self._read_back(robot, is_whole=True)

    def _prepare(self):
        (links := self._folder / "links" / "robots").mkdir(parents=True)
        for robot in self._robots:
            (links / f"{robot}.jsonl").touch()
        events = sorted(links_of(len(self._robots), self._drive_s, self._draw), key=lambda x: x["t"])
        (links.parent / "links.jsonl").write_text("".join(json.dumps(x) + "\n" for x in events))
        poses = {x: rotations.values_of(*each).tolist() for x, each in self._shift.poses.items()}
        about = {"robots": len(self._robots), "bridged": self._bridged, "false": self._shift.false}
        changes = Counter((x["a"], x["b"]) for x in events)
        about["steady"] = [pair for pair, count in changes.items() if count == 1]
        about["keyframed"] = [x for x in self._shift.logs if self._mine.has_keyframes(x)]
        self._note("truth", tags=self._mine.tags.tolist(), poses=poses, **about)

    async def record(self):
        self._prepare()
        patience, connections = aiohttp.ClientTimeout(SILENCE_S), aiohttp.TCPConnector(limit=0)
        try:
            async with aiohttp.ClientSession(timeout=patience, connector=connections) as self._session:
                await self._start_fleet()
                self._began = time.time()
                clients = [self._watch_cores(), *map(self._feed, self._shift.logs)]
                for robot in self._robots:
                    gaps_s = (0.2, 2.0, 15.0) if self._mine.is_busy(robot) else (15.0, 60.0, 45.0)
                    asks = zip((self._steer, self._plan, self._watch), gaps_s, strict=True)
                    clients += [self._keep_asking(ask, robot, gap_s) for ask, gap_s in asks]
                if self._vehicle:
                    self._vehicle.start_bridge(self._urls[self._bridged])
                    clients.append(self._vehicle.drive(self._driven_s))
                async with asyncio.TaskGroup() as self._clients:
                    tasks = [self._clients.create_task(client) for client in clients]
                    await self._work()
                    for task in tasks:
                        task.cancel()
        finally:
            if self._vehicle:
                self._vehicle.kill_bridge()
            if self._up:
                with suppress(subprocess.TimeoutExpired):
                    self._up.communicate(timeout=60)
                self._up.kill()
            self._file.close()
