# K48, K49: poor links, and a wiped robot that is cut off. Open

Both are from the project's own records. No fix was tried for either. The tests are expected failures in
`tests/engines/clustered/fleet/test_open_returns.py`.

| how it shows | cause | what a fix needs |
| --- | --- | --- |
| a link that works one way, or has 10 s of delay, carries nothing | a session needs a handshake within 20 s | evidence that is sent with no reply |
| a wiped robot that is cut off while it fetches refuses for 5 s more | it takes that long to find the neighbours gone | to answer as soon as the fetch pauses |
