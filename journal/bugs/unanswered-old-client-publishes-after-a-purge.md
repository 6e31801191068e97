# An unanswered client of 5a990681 publishes after a purge

**Found by** a model, by reading.

**Showed as.** The client started in an outage, queued code, and was paused until after a purge. A new instance then ran that code.

**Cause.** It sends the same requests as a client of that release that began after the purge: they carry no time of its start.

**Fix.** The case went together with lifts and purges; see [a final revocation](../final-revocation.md).
