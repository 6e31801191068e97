# A healed cut passed for an instance's end

**Found by** a model tester.

**Showed as.** An instance's link was down for some seconds, and it was frozen when the link came back. `revoke` said "0 of 0" and exited with 0.

**Cause.** The client gave up with an orderly end and a close, both lost in the cut. Its system then answered the node's repeated heartbeat with a reset.

**Fix.** The client keeps the connection of its last answered poll half open, until another poll is answered or it ends. Its system repeats the orderly end. To distrust every reset after a silence would have failed `revoke` for each hung instance that is killed.

**Cost.** One descriptor during an outage. A late poll looks every 50 ms whether it was given up.

**Limits.** By reading, a reset still comes if the cut falls between the first request on a new connection and its answer, or if the client closes for a full heap during the cut.

**Since then.** The case went together with the count of instances that have not confirmed; see [a final revocation](../final-revocation.md).
