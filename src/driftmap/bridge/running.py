"""The bridge's three threads: one listens, one waits for the robot, and one keeps the transform coming."""

import gc
import re
import threading
import time
from collections.abc import Callable, Mapping
from concurrent.futures import Future
from contextlib import closing
from pathlib import Path

from driftmap.bridge.courier import Courier, beginning_of
from driftmap.bridge.graph import Graph
from driftmap.bridge.listener import Listener
from driftmap.bridge.speaker import PERIOD_S, Names, Speaker
from driftmap.bridge.spool import Hearing, Spool
from driftmap.bridge.window import Beginning, Progress, Window
from driftmap.client import RobotClient, RobotError
from driftmap.formats.bags.messages import may_be_read
from driftmap.formats.bags.settings import Note, Settings
from driftmap.formats.bags.surveys import surveys_of, with_rotations
from driftmap.model.errors import InputError

TURN_S = 0.2
_DISCOVERY_S = 0.02  # How soon it subscribes to a new topic.
_MEET_S = 0.5  # For the others to announce their types, before it publishes its own.
_ASK_S = 1.0  # With no new measurement, peers' news may still move the pose.
_QUIET_S = 3.0  # A trouble that lasts less is part of starting.
_SAY_AGAIN_S = 600.0


def run(
    robot: RobotClient,
    folder: Path,
    overrides: Mapping[str, object],
    names: Names,
    wait_s: float,
    say: Note,
    stop: threading.Event,
) -> None:
    """Until `stop` is set. Raises `InputError` if the settings fit none of the topics for `wait_s`."""
    settings, note = Settings.of(overrides), _Seldom(say)
    surveys = surveys_of(settings, lambda what: note(f"{settings.surveys}: {what}"))
    settings = with_rotations(settings, surveys, note)
    with closing(Spool(folder)) as spool, closing(Graph()) as graph:
        has_news, failure = threading.Event(), Future[None]()

        def subscribe_for(span_s: float) -> None:
            until_s = time.monotonic() + span_s
            while True:
                graph.subscribe(lambda topic, kind: may_be_read(topic, kind, settings))
                if stop.wait(_DISCOVERY_S) or time.monotonic() > until_s:
                    return

        while (resumed := _resumed(robot, spool, settings, note)) is None:
            subscribe_for(TURN_S)
            if stop.is_set():
                return
        courier, window, hearing = resumed
        listener = Listener(graph, spool, window, hearing, settings, note)
        listener.give_surveys(surveys)
        subscribe_for(_MEET_S)
        speaker = Speaker(graph, names)

        def exchange() -> None:
            has_news.clear()
            if _reaches(robot, note, courier.post, lambda: speaker.answer(courier.ask())):
                has_news.wait(_ASK_S)
            else:
                stop.wait(TURN_S)

        def tick() -> None:
            speaker.tick()
            stop.wait(PERIOD_S)

        gc.freeze()  # A full collection would stop the timer for 85 ms, to visit what the imports have made.
        threads = [_repeating(job, stop, failure) for job in (exchange, tick)]
        say(f"listening in ROS domain {graph.domain} for robot {courier.posted.robot}")
        well_s, has_measured = time.monotonic(), False
        try:
            while not stop.is_set():
                began_s = time.monotonic()
                if listener.turn():
                    has_measured = True
                    has_news.set()
                speaker.note_odometry(window.start, window.newest_s)
                if not listener.trouble:
                    well_s = began_s
                elif not graph.kinds:
                    well_s = max(well_s, began_s - _QUIET_S - TURN_S)
                    if began_s > well_s + _QUIET_S:
                        note(f"nothing publishes in ROS domain {graph.domain} yet; check ROS_DOMAIN_ID")
                elif began_s > well_s + wait_s and not has_measured and listener.is_refusing:
                    raise InputError(listener.trouble)
                elif began_s > well_s + _QUIET_S:
                    note(listener.trouble)
                subscribe_for(max(TURN_S, 2 * (time.monotonic() - began_s)))
        finally:
            stop.set()
            has_news.set()
            for thread in threads:
                thread.join(_ASK_S)
        if failure.done():
            failure.result()


def _resumed(
    robot: RobotClient, spool: Spool, settings: Settings, note: Note
) -> tuple[Courier, Window, Hearing] | None:
    """A bridge that has measured before goes on without its robot. A new one is None until that answers."""
    hearing, progress, posted = spool.notes()
    if posted and progress.measurer:
        courier, fits = Courier(robot, spool, posted, note), []
        if not _reaches(robot, note, lambda: fits.append(courier.find_place())) or fits[0]:
            return courier, Window(settings, Beginning(), progress, note), hearing
        aside = spool.start_afresh()
        note("the robot's log does not end with the bridge's path, so the path has a break here")
        if aside:
            note(f"the measurements that it never took are in {aside}")
    found = []
    if not _reaches(robot, note, lambda: found.append(beginning_of(robot))):
        return None
    beginning, posted = found[0]
    if beginning.dimension and settings.dimension not in (None, beginning.dimension):
        raise InputError(f"the robot's map has {beginning.dimension} dimensions, so leave out dimension")
    spool.start_afresh()
    spool.note_posted(posted)
    return Courier(robot, spool, posted, note), Window(settings, beginning, Progress(), note), Hearing()


def _reaches(robot: RobotClient, note: Note, *calls: Callable[[], object]) -> bool:
    try:
        for call in calls:
            call()
    except RobotError as error:
        if error.status in (200, 401, 403):
            raise InputError(f"{robot.url}: {error}") from None
        note(f"waiting for the robot: {error}")
        return False
    return True


def _repeating(job: Callable[[], None], stop: threading.Event, failure: Future[None]) -> threading.Thread:
    def repeat() -> None:
        try:
            while not stop.is_set():
                job()
        except Exception as error:
            if not stop.is_set():
                failure.set_exception(error)
                stop.set()

    thread = threading.Thread(target=repeat, daemon=True)
    thread.start()
    return thread


class _Seldom:
    """Each turn finds the same things to say, with other figures."""

    def __init__(self, say: Note) -> None:
        self._say, self._said_s = say, dict[str, float]()

    def __call__(self, what: str) -> None:
        kind, now_s = re.sub(r"[\d.,e-]*\d( to [\d.,e-]+)?", "", what), time.monotonic()
        if now_s > self._said_s.get(kind, -_SAY_AGAIN_S) + _SAY_AGAIN_S:
            recent = {x: at_s for x, at_s in list(self._said_s.items()) if now_s < at_s + _SAY_AGAIN_S}
            self._said_s = recent | {kind: now_s}
            self._say(f"note: {what}")
