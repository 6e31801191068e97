# unanswered-client-publishes-after-a-purge (open)

**Found by** a model.

**Shows as.** A client that has been cut off since its start sends what it had queued before a purge, and new instances run it.

Class: W (purged code comes back)

Takes: a fault

Promise: docs/guarantees.md: "no client sends what it had queued before a purge".

Shows: a client starts during an outage, queues code, and is back only after the purge. It saves that code, and a new instance runs it. One that had started before the outage does not.

Cause: its count of purges is unknown, so `Purges.learn` takes the first for no news, and `Parcel.mayGoTo` admits any epoch.

**Fix.** None yet.

**Test.** `faults/client/unanswered-client-publishes-after-a-purge`, which is expected to fail.
