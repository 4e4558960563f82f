# Four small leads: a peer's name, a second `Origin`, a stray parameter and a missing datum shift

**Found by** the testers of the clients and of files, both models, who had no time to follow them.

| how it showed | fix | test |
| --- | --- | --- |
| `driftmap robot --peer` looked a name up once, so a peer at a new address was lost | names are looked up every 10 s, off the event loop | `tests/robot/test_addresses_and_origins.py` |
| a foreign `Origin` passed behind a good one | every one is checked | the same |
| `/v1/openapi.json?x=1` was answered | 422, as for any unknown parameter | `tests/robot/test_taking_turns.py` |
| `export --crs` was silent where PROJ knows no datum shift | a note | `tests/formats/test_dummies.py` |
