"""Puts a page together as one file that loads nothing else."""

import base64
import hashlib
from collections.abc import Sequence
from html import escape
from importlib.resources import files

import msgspec

# Another site may not frame a page, to lure a click onto one of its buttons.
HEADERS = {"Cache-Control": "no-store", "Content-Security-Policy": "frame-ancestors 'none'"}
_MAP_SCRIPTS = (
    "base.js",
    "marks.js",
    "camera.js",
    "colours.js",
    "painter.js",
    "controls.js",
    "pointer.js",
    "map.js",
)


def asset(name: str) -> str:
    return (files("driftmap.pages") / "assets" / name).read_text(encoding="utf-8")


def page(title: str, body: str, scripts: Sequence[str], data: object) -> str:
    """`body` is HTML and `title` is text. The scripts find `data` in `DATA`, and only they may run."""
    script = '"use strict";\n' + "\n".join(map(asset, (*_MAP_SCRIPTS, *scripts)))
    digest = base64.b64encode(hashlib.sha256(script.encode()).digest()).decode()
    policy = f"default-src 'none'; script-src 'sha256-{digest}'; style-src 'unsafe-inline'; "
    policy += "connect-src 'self'; img-src data:; base-uri 'none'; form-action 'none'"
    inert = msgspec.json.encode(data).decode().replace("<", "\\u003c")
    return f"""<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta http-equiv="Content-Security-Policy" content="{policy}">
<meta name="viewport" content="width=device-width, initial-scale=1">
<link rel="icon" href="data:,">
<title>{escape(title)} · driftmap</title>
<style>{asset("page.css")}</style>
{body}
<script type="application/json" id="data">{inert}</script>
<script>{script}</script>
</html>
"""
