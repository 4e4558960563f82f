# K30, K37, K48, K49: robots that come back, and poor links. Open

The first was found by a tester, a model, and the others are from the project's own records. No fix was tried for any of them. The tests are expected failures in
`tests/engines/clustered/fleet/test_open_returns.py`.

| how it shows | cause | what a fix needs |
| --- | --- | --- |
| in 3D, a robot that is back after 5 minutes needs 56 s, where it had needed 2.3 | path in space is no longer summed, since sums ended over 1 cm off (`bug-sums-in-space.md`) | sums that can be linearised again |
| a link that works one way, or has 10 s of delay, carries nothing | a session needs a handshake within 20 s | evidence that is sent with no reply |
| on an old disk, a robot answers before it has its peers' evidence back | only an empty disk shows that something is missing | a wait for the neighbours at every start, which promise 5 allows only if there are any |
| a wiped robot that is cut off while it fetches refuses for 5 s more | it takes that long to find the neighbours gone | to answer as soon as the fetch pauses |
