# An unanswered client of 5a990681 publishes after a purge (open)

**Found by** a model, by reading.

**Showed as.** The client started in an outage, queued code, and was paused until after a purge. A new instance then ran that code.

**Cause.** It sends the same requests as a client of that release that began after the purge: they carry no time of its start.

**Fix.** No fix was built. Nodes could only refuse all clients of that release after a purge, which leaves their build cold for good, and `client/old-outbox-follows-a-purge` forbids that.

**Test.** `faults/client/unanswered-old-client-publishes-after-a-purge`, which is expected to fail.
