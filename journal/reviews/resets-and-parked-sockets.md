# Review: resets and parked sockets

A model that wrote none of the product's changes wrote this. It covers cbaaf53b, 9f120711, 8ede359a, ababee9c and 13532a7a.

## Finds

It found no new false success. Both finds are false failures that bd6ffca1 lacks. They are milder than the bugs whose fixes brought them, so those fixes should stay.

| Case | From | What goes wrong |
| --- | --- | --- |
| `client/restart-after-a-cut-fails-revoke` | 8ede359a, ababee9c | A node keeps an instance as lost for longer than another remembers its end. |
| `client/translated-reset-fails-revoke` | 8ede359a | A node does not know a reset by its German words. 13532a7a fixes that. |

## What held

Each ran once.

- `revoke` passed after exits and kills around rolling restarts and crashes of nodes, an upgrade of nodes from 5a990681, changes of members, a relay's death, and 80 short lives.
- It counted all instances after a flapping link, a cut in one direction, and a stall of all nodes.
- Six JVMs kept their number of sockets through four cuts, and exited as fast as under bd6ffca1.
- An embedded `BuildWatch` heard of a revocation and was seen to end, directly and behind nginx.

The reuse of an instance's id was only read. Random loss of packets was not tried, as the kernel has no `netem`.

## Changed tests

All are as strict as before. Both cases still fail on bd6ffca1.

| Test | Why |
| --- | --- |
| `FakeNode`, `SystemSocketsTest` | They only add a record and a test. |
| `faults/lib/engines` | The prefix is empty by default, and `close` is a new command. |
| `revoke-takes-a-timeout-for-an-end` | It repeats only a cut that missed its premise, with a new build and before any `revoke`. Its verdict and limits are the same. |
| `short-lives-crowd-out-a-silent-instance` | Hidden names only keep the instance cut off, which the case checks anyway. Its load and verdict are the same. |
