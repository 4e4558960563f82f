"""Before a further shift on many machines, each tells the others what its own robots' logs hold.

One speaks only once it has passed its own checks, so none changes a folder unless all would. It goes on
answering from its control port during the shift, for a machine that was stopped before it had heard all.
"""

import asyncio
import contextlib
import time
from collections.abc import Sequence

import msgspec
from aiohttp import ClientSession, web
from msgspec.structs import replace

from driftmap.fleet.calls import CALL_ERRORS, open_session
from driftmap.fleet.errors import FleetError
from driftmap.fleet.folders.shifts import Earlier
from driftmap.fleet.plan import Layout, Plan
from driftmap.fleet.progress import Progress
from driftmap.model.errors import InputError
from driftmap.robot.api.guard import error_response, guard

_RETRY_S = 0.3


def route_for(plan: Plan, earlier: Earlier) -> web.RouteDef:
    async def tell(_: web.Request) -> web.Response:
        return web.Response(body=msgspec.msgpack.encode(earlier), content_type="application/msgpack")

    return web.get(f"/v1/earlier/{plan.fleet_fingerprint}/{earlier.shifts}", tell)


async def pool_shifts(
    plan: Plan, layout: Layout, index: int, fleet_key: str, own: Earlier, progress: Progress
) -> Earlier:
    """The whole fleet's shifts so far. Machines are waited for as long as others keep arriving."""

    async def not_yet(_: web.Request) -> web.Response:
        return error_response(503, "this machine has yet to begin its shift")

    app, parts, heard_s = web.Application(middlewares=[guard("", fleet_key)]), {index: own}, time.monotonic()
    app.add_routes([route := route_for(plan, own), web.route("*", "/{any:.*}", not_yet)])

    async def hear(session: ClientSession, other: int) -> None:
        nonlocal heard_s
        while other not in parts and (wait_s := heard_s + plan.patience_s - time.monotonic()) > 0:
            with contextlib.suppress(*CALL_ERRORS, msgspec.DecodeError):
                url = layout.control_url(other) + route.path
                async with asyncio.timeout(wait_s), session.get(url, raise_for_status=True) as response:
                    parts[other] = msgspec.msgpack.decode(await response.read(), type=Earlier)
                    heard_s = time.monotonic()
            progress.show("waiting for the other machines' earlier shifts", len(parts) / len(plan.hosts))
            await asyncio.sleep(_RETRY_S)

    runner = web.AppRunner(app, access_log=None, shutdown_timeout=0.2)
    await runner.setup()
    try:
        await web.TCPSite(runner, layout.listen_address(index), layout.control_port, backlog=1024).start()
        async with open_session(fleet_key) as session:
            await asyncio.gather(*(hear(session, other) for other in range(len(plan.hosts))))
    except OSError as error:
        raise InputError(f"can't listen on {plan.hosts[index]}: {error.strerror}") from None
    finally:
        await runner.cleanup()
    if silent := [host for other, host in enumerate(plan.hosts) if other not in parts]:
        raise FleetError(
            f"the shift has not begun, since {', '.join(silent[:5])} was not ready within --patience. "
            "Every machine needs the same command, and its own folder of the same shift as --from"
        )
    return joined([part for _, part in sorted(parts.items())])


def joined(parts: Sequence[Earlier]) -> Earlier:
    """Any of them may be whole already."""
    names = {name for part in parts for name in part.machines.items()}
    if len(dict(names)) < len(names):
        raise InputError("the machines were given folders of different fleets as --from")
    truths = [part.truth for part in parts if part.truth]
    false = sorted({name for truth in truths for name in truth.false})
    return replace(
        parts[0],
        robots=dict(sorted((x for part in parts for x in part.robots.items()), key=lambda x: x[0])),
        end_t=max(part.end_t for part in parts),
        stored_s=max(part.stored_s for part in parts),
        truth=replace(truths[0], false=false) if truths else None,
        seeds=max((part.seeds for part in parts), key=len),
        recorded=any(part.recorded for part in parts),
        named=dict(sorted(each for part in parts for each in part.named.items())),  # The highest wins.
        lead_s=max(part.lead_s for part in parts),
        has_frame=any(part.has_frame for part in parts),
        machines=dict(sorted(names)),
        spanned=dict(sorted(each for part in parts for each in part.spanned.items())),
    )
