# A client that had ended failed `revoke` for an hour

**Found by** CI, in one run of `cluster/bad-code-stays-in-running-instances`.

**Showed as.** Four instances ran, and `revoke` said "4 of 5", with one "fallen silent".

**Cause.** An instance replaces its client after a lift and when it is chosen to seed. The new one had a new id. So if the nodes did not see a reset on the old one's last poll, nothing ever took that word back. CI kept no record of why the reset was missing. Reading gave four ways, which also hit a process that really ends.

| Way | Fix | Test, which failed before |
| --- | --- | --- |
| The new id | Each client of an instance takes over the id, unless the last has said goodbye | `faults/client/replaced-client-fails-revoke` |
| The loser of a race answered after the winner, so the client took it for its last connection and ended it in order | Only a winner counts | `PresenceTest` |
| A socket that was closed between its connect and its first wait for input still counted as waiting to write, and was shut down in order | The mark ends with the wait | `SystemSocketsTest` |
| A node's write met the reset, and Netty closes the socket before it tells the cause | The node looks again for 3 s | `SightingsTest` |
| A race asked one node twice, and closed the winner's connection with the loser's | It keeps that one | None of its own |

**Cost.** An instance that freezes between a race and its next poll passes for ended if a loser had the latest poll. That was so for a loser that had not answered, and now is for one that has. An instance that ends while no node answers it still counts for an hour.
