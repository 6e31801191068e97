# A node did not watch a new log while the old one was there

**Found by** a model developer, from a lead.

**Showed as.** A log that was rotated while the node wrote a table went unnoticed. The node saved entries that its next start dropped with the whole store.

**Cause.** RocksDB begins a new log, and deletes the old one once that is a table. `Presence` watched the old one until then, and took whatever file had the new one's name for whole.

**Fix.** After a write the watched log must have grown. If not, `Presence` follows a newer log at once, and if there is none it has the content written as a table.

**Cost.** None for a healthy node. A log that is cut between its making and the end of its first write is damage that only a start finds.

**Test.** `faults/disk/new-log-is-trusted-at-first-sight`.
