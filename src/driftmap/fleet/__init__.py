"""Fleets of real processes: starting, feeding, breaking and watching them, on one machine or many.

    supervisor ── forks ──> feeders ── HTTP ──> robots
        │                                         ↕ UDP
        ├── link events ──────────────────────> relays <── UDP ──> other machines' relays
        └── roll call, over HTTP, with the first three machines

Robots are dealt to the machines in equal runs of ids. A machine generates only its own robots' measurements
and models only their outgoing links, so no process sees all the traffic. In a crowd, robots run at a lower
priority, so that they can't slow the radio that is simulated for them.
"""
