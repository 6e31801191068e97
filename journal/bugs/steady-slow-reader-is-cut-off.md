# steady-slow-reader-is-cut-off (open)

**Found by** a model.

**Shows as.** serve cuts off a large answer that it began with a 200, though its client takes some of it every tenth of a second.

Class: P

Takes: an unusual setting or program

Promise: R10; docs/small-runtime.md: a client "is dropped if it takes nothing of its answer for 10 s".

Shows: a client reads 5 kB of an answer of 8 MB every 0.1 s. `serve` has handled the request and sent a 200, but closes the connection, so the client gets 3,919,735 bytes. 2 of 2 runs. At 600 kB/s it gets all. It needs an answer larger than the socket's buffer, which is 4 MB by Linux's default.

Cause: `Connection.transfer` in app/serve renews its deadline only when the selector calls the socket writable. The kernel does that only once a third of the send buffer is free, which takes such a reader over 10 s. `Server.sweep` then closes it without trying a write.

Same mistake: not looked for; the node's `http/Deadline` has 60 s for an answer.

**Fix.** None yet.

**Test.** `faults/small/steady-slow-reader-is-cut-off`, which is expected to fail.
