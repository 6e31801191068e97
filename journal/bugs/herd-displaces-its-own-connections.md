# A herd displaces its own connections

**Found by** a model, in `lab herd company`.

**Showed as.** With 36,000 followers, nodes closed a herd's connections before these had sent their requests. 5151c8fd then made the lab refuse such loads.

**Cause.** From seven eighths of the limit, each new connection closed the oldest that had shown no key, though an eighth of the places was free. They were kept for the moment that a close takes.

**Fix.** Only the last 16 places displace. The node then accepts no more until the displaced ones are closed. Two first versions still lost a fifth of a herd behind idle connections: Netty accepts 16 at a time, so a pause at the limit comes too late. The lab takes the old loads again, but has not been run with them.

**Cost.** None measured. Idle connections without a key can now hold all but 16 places until somebody needs them. The case fails on 5a990681.

**Test.** `faults/cluster/herd-displaces-its-own-connections`.
