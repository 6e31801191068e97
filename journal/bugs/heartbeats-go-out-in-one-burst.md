# A node's heartbeats went out in one burst

**Found by** a model, in [the trial on separate machines](../the-cache-at-its-limits.md).

**Showed as.** With 34,800 followers, a calm node sent up to 3,000 packets a second again. With two of five nodes paused, an entry took 4.4 s to its last follower, and saves took 15 s. No node used four of its eight cores.

**Cause.** Twice a second a node wrote to all of its 12,000 followers at once, which overflowed its link's queue. The peers' packets were lost with them. If that made the heartbeat's one round late, all followers had none for a whole second, and all called other nodes.

**Fix.** Each poll has a time at which its heartbeat is due, and beyond 1,000 followers those times are spread over the five beats. A heartbeat whose round was late comes with the next prompt one.

A calm node now sends about a third as many packets again. That did not mend the failover at this size.

**Test.** `RhythmTest`.

**Cost.** A node with over 1,000 followers has a round with its peers at every beat, as it mostly had anyway.
