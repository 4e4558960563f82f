"""Options that several commands share, and how their text is read."""

import os
import re
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Annotated

import typer

from driftmap.model.errors import InputError

KEY_VARIABLE = "DRIFTMAP_FLEET_KEY"
DEFAULT_BASE_PORT = 9000
# Where Open MPI, MPICH, Slurm and a Kubernetes indexed job put a process's rank.
INDEX_VARIABLES = ("OMPI_COMM_WORLD_RANK", "PMI_RANK", "SLURM_PROCID", "JOB_COMPLETION_INDEX")
MAX_HOSTS = 100_000
# Comments, Open MPI's `slots=1` and MPICH's `:1`.
_NOT_HOSTS = re.compile(r"#.*|\b[\w-]+=\S+|:\d{1,3}(?!\S)")
_RANGES = re.compile(r"\[(\d{1,9}(?:-\d{1,9})?(?:,\d{1,9}(?:-\d{1,9})?)*)\]", re.ASCII)

Input = Annotated[
    str | None,
    typer.Argument(metavar="INPUT", help="A scenario's name or TOML file, a recording, or a data set."),
]
Out = Annotated[Path, typer.Option(metavar="DIR", help="The folder for the robots' disks and the results.")]
ShiftOut = Annotated[
    Path | None,
    typer.Option(metavar="DIR", help="The folder for the robots' disks and the results. [default: --from]"),
]
From = Annotated[
    Path | None,
    typer.Option("--from", metavar="DIR", help="Work a further shift with the fleet that this folder holds."),
]
Robots = Annotated[
    int | None, typer.Option(metavar="N", help="Resize a scenario, or split a single trajectory N ways.")
]
Seed = Annotated[int | None, typer.Option(metavar="N", help="Seeds a scenario, radio losses and faults.")]
Speed = Annotated[
    str,
    typer.Option(
        metavar="X", help="Run X times as fast, links and timers too; max is as fast as the robots follow."
    ),
]
RealTime = Annotated[
    float,
    typer.Option(metavar="S", help="Play the last S seconds of the shift in real time, whatever --speed."),
]
Engine = Annotated[str, typer.Option(metavar="NAME", help="clustered, loopy, or package.module:factory.")]
FleetEngine = Annotated[
    str | None,
    typer.Option(
        metavar="NAME",
        help="clustered, loopy, or package.module:factory. [default: clustered, or that of --from]",
    ),
]
Set = Annotated[
    list[str] | None,
    typer.Option("--set", metavar="KEY=VALUE", help="Change a scenario's setting, such as duration_s=20."),
]
Overwrite = Annotated[bool, typer.Option("--overwrite", help="Delete an earlier run in DIR first.")]
Hosts = Annotated[
    str,
    typer.Option(
        "--hosts",
        "--host",
        metavar="A,B,...|@FILE",
        help="The address to listen on or, for many machines, all their names in order.",
    ),
]
Index = Annotated[int | None, typer.Option(metavar="I", help="This machine's place in --hosts, from 0.")]
BasePort = Annotated[
    int | None,
    typer.Option(
        metavar="PORT",
        help=f"Use ports from here up. [default: free ones; {DEFAULT_BASE_PORT} on many machines]",
    ),
]
Patience = Annotated[
    float, typer.Option(metavar="S", help="Go on without a machine that is silent this long.")
]
KeyFile = Annotated[
    Path | None,
    typer.Option(metavar="FILE", help=f"Holds the fleet key, needed beyond loopback. Or set {KEY_VARIABLE}."),
]
RunDir = Annotated[Path, typer.Argument(metavar="DIR", help="The --out folder of a running fleet.")]


def folder_from(out: Path, index: int) -> Path:
    """Machines that share a file system each need a folder of their own."""
    return Path(str(out).replace("{index}", str(index)))


def overrides_from(settings: list[str] | None) -> dict[str, str]:
    return pairs_from(settings, "--set takes KEY=VALUE, such as duration_s=20")


def pairs_from(words: list[str] | None, rule: str) -> dict[str, str]:
    """KEY=VALUE words. `rule` tells the user how to write one."""
    pairs = {}
    for word in words or ():
        key, equals, value = word.partition("=")
        if not (equals and key.strip()):
            raise InputError(f"{rule}, not {word!r}")
        pairs[key.strip()] = value.strip()
    return pairs


def hosts_from(text: str) -> list[str]:
    """Names between commas or, after an @, in a launcher's host file. Slurm's ranges are spelt out."""
    if text.startswith("@"):
        text = _NOT_HOSTS.sub("", _read(Path(text[1:])))
    hosts = [host for word in re.findall(r"(?:\[[^]]*\]|[^\s,])+", text) for host in _spelt_out(word)]
    if not hosts:
        raise InputError("--hosts names no host")
    if odd := [host for host in hosts if not re.fullmatch(r"[\w-]{1,63}(\.[\w-]{1,63})*\.?", host, re.ASCII)]:
        raise InputError(f"--hosts takes names and IPv4 addresses without ports, not {odd[0]!r}")
    return hosts


def _spelt_out(word: str) -> list[str]:
    """`n[08-10,15]` is n08, n09, n10 and n15."""
    if not (found := _RANGES.search(word)):
        return [word]
    hosts: list[str] = []
    endings = _spelt_out(word[found.end() :])
    for span in found[1].split(","):
        first, _, last = span.partition("-")
        numbers = range(int(first), int(last or first) + 1)
        if not 0 < len(numbers) * len(endings) <= MAX_HOSTS - len(hosts):
            raise InputError(f"the range {span} in --hosts must count up, to at most {MAX_HOSTS:,} hosts")
        hosts += [f"{word[: found.start()]}{n:0{len(first)}}{end}" for n in numbers for end in endings]
    return hosts


def fleet_key_from(key_file: Path | None) -> str:
    """Empty if none is given. A key is never an option's value, which other users could read."""
    key = (_read(key_file) if key_file else os.environ.get(KEY_VARIABLE, "")).strip()
    if (key_file and not key) or not (key.isascii() and key.isprintable()):
        raise InputError(f"the fleet key in {key_file or KEY_VARIABLE} must be one line of printable ASCII")
    return key


def _read(path: Path) -> str:
    try:
        return path.read_text(encoding="utf-8-sig")
    except (OSError, UnicodeDecodeError) as error:
        raise InputError(f"can't read {path}: {error}") from None


def placement_from(hosts: str, index: int | None, base_port: int | None) -> tuple[list[str], int, int | None]:
    """The hosts, this machine's index, and the base port."""
    names = hosts_from(hosts)
    if len(names) == 1:
        return names, index or 0, base_port
    given = index
    if index is None:
        ranks = [os.environ[name] for name in INDEX_VARIABLES if os.environ.get(name, "").isdecimal()]
        if not ranks:
            raise InputError("with several --hosts, give this machine's --index")
        index = int(ranks[0])
    if (own := _other_place(names, index)) is not None:
        if given is not None:
            raise InputError(f"--index {index} is {names[index]}, but this machine is {names[own]}, at {own}")
        index = own  # A launcher may rank the machines in an order of its own.
    return names, index, DEFAULT_BASE_PORT if base_port is None else base_port


def _other_place(names: list[str], index: int) -> int | None:
    """Where this machine is listed, if that is plainly not at `index`."""
    if index not in range(len(names)) or _is_this_machine(names[index]):
        return None
    with ThreadPoolExecutor(32) as pool:
        places = [place for place, own in enumerate(pool.map(_is_this_machine, names)) if own]
    return places[0] if len(places) == 1 else None


def _is_this_machine(host: str) -> bool:
    """Whether it can listen there. Behind address translation it can't, even under its own name."""
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        try:
            probe.bind((host, 0))
        except OSError:
            return False
    return True
