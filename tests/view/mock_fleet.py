"""A fleet of any size for the live page, without robot processes: one server answers for every robot."""

import asyncio
import contextlib
import socket
import threading
from collections import Counter, defaultdict

import msgspec
import numpy as np
from aiohttp import web

from driftmap.fleet.calls import open_session
from driftmap.fleet.folder import FleetFile, RobotEntry
from driftmap.formats import open_source
from driftmap.model.answers import estimates_to_json
from driftmap.model.beliefs import Estimates
from driftmap.view.live import LivePage


def small_mine(disputed=(), **overrides):
    return MockFleet(open_source("demo", overrides=overrides), 20.0, disputed)


class MockFleet:
    """A scenario stopped at `shift_s`. Each robot believes the truth, to a few centimetres."""

    quiet_for_s = report = timeline = None
    answered = False

    def __init__(self, source, shift_s, disputed=()):
        self.source, self.now_s = source, shift_s
        self.isolated, self.faults = set(), []
        self.stopped_s = {}  # The robots that are down, and since when.
        self.paused = set()  # Those of them that are only paused.
        self.statuses = defaultdict(dict)  # By robot, fields in place of the usual ones.
        self.fresh_ages_s = {}  # By robot, what a solve finds, if that is not what its status says.
        self.included = {robot: [[0, int(40 * shift_s)]] for robot in source.robots}
        self.calls = Counter()  # By robot and call.
        self.version = 0
        latest = {}
        for event in source.links():
            if event.t > shift_s:
                break
            latest[frozenset((event.a, event.b))] = event
        self.links = [event for event in latest.values() if event.up]
        self._newest = int(shift_s * source.scenario.rates.poses_per_s)
        self._sent = Counter()
        self._random = np.random.default_rng(0)
        truth = source.truth([]).landmarks
        self._map = self._believed(np.array(list(truth)), np.array(list(truth.values())), disputed)
        self._socket = socket.create_server(("127.0.0.1", 0))
        self._url = f"http://127.0.0.1:{self._socket.getsockname()[1]}"

    def describe(self):
        robots = [
            RobotEntry(robot, f"{self._url}/{robot}", 0, self._process(robot), "")
            for robot in self.source.robots
        ]
        return FleetFile(robots, "", "", 0, True)

    def _process(self, robot):
        return "paused" if robot in self.paused else "down" if robot in self.stopped_s else "running"

    async def sent_bytes(self):
        self._sent.update({(link.a, link.b): int(self._random.exponential(2000)) for link in self.links})
        return dict(self._sent)

    async def inject(self, do, robot):
        self.faults.append((do, robot))
        return f"did {do}"

    @contextlib.contextmanager
    def page(self, secret=False):
        """Serves the robots and their live page from a thread, and gives the page's URL."""
        loop, stack = asyncio.new_event_loop(), contextlib.AsyncExitStack()
        thread = threading.Thread(target=loop.run_forever)
        thread.start()
        try:
            yield asyncio.run_coroutine_threadsafe(self._serve(stack, secret), loop).result()
        finally:
            asyncio.run_coroutine_threadsafe(stack.aclose(), loop).result()
            loop.call_soon_threadsafe(loop.stop)
            thread.join()
            loop.close()

    async def _serve(self, stack, secret):
        app = web.Application()
        app.add_routes([web.get("/{robot}/v1/{call}", self._answer)])
        runner = web.AppRunner(app)
        await runner.setup()
        stack.push_async_callback(runner.cleanup)
        await web.SockSite(runner, self._socket).start()
        session = await stack.enter_async_context(open_session(""))
        return await stack.enter_async_context(LivePage(self, session).serving(secret))

    async def _answer(self, request):
        robot, call = int(request.match_info["robot"]), request.match_info["call"]
        self.calls[robot, call] += 1
        if robot in self.stopped_s:
            raise web.HTTPServiceUnavailable
        answer = {"robot": robot, "peer_age_s": None}
        if call == "status":
            answer |= self._status(robot) | self.statuses[robot]
        elif call == "map":
            status = self._status(robot) | self.statuses[robot]
            answer["peer_ages_s"] = self.fresh_ages_s.get(robot, status["peer_ages_s"])
        elif call == "snapshot":
            answer |= {"landmarks": self._map, "evidence": {"included": self.included, "rejected": []}}
        elif call == "measurements":
            answer = [{"t": self.now_s * int(request.query["from"]) / (3 * self._newest), "kind": "odometry"}]
        else:
            ids = np.arange(
                int(request.query.get("from", 0)), self._newest + 1, int(request.query.get("step", 1))
            )
            answer["poses"] = self._believed(ids, self.source.true_poses(robot, ids))
        return web.Response(body=msgspec.json.encode(answer))

    def _status(self, robot):
        """News is a second older for every 200 m that it has come."""
        places = self.source.positions(self.now_s)
        ages_s = np.linalg.norm(places - places[robot], axis=1) / 200
        return {
            "state": "settled" if robot % 3 else "catching_up",
            "reason": "",
            "belief_version": str(self.version),
            "acknowledged": 3 * self._newest,
            "newest_pose": self._newest,
            "peers": [peer for peer in self.source.robots if peer != robot],
            "peer_ages_s": {peer: age_s for peer, age_s in enumerate(ages_s.tolist()) if peer != robot},
            "noise_scale": 1.0,
        }

    def _believed(self, ids, truths, disputed=()):
        dim = self.source.scenario.dimension
        roots = self._random.normal(0, 0.01, (len(ids), dim, dim))
        means = truths.copy()
        means[:, :dim] += np.einsum("nij,nj->ni", roots, self._random.normal(size=(len(ids), dim)))
        covariances, disputed = roots @ roots.transpose(0, 2, 1), np.array(disputed, dtype=np.int64)
        return estimates_to_json(Estimates(ids, ["mine"] * len(ids), means, covariances, disputed=disputed))
