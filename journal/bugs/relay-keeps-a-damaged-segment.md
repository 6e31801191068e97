# A relay kept a damaged segment

**Found by** a model tester, at 5a990681.

**Showed as.** After one bit changed between a node and a relay, every later instance left that relay.

**Cause.** A relay has no key, so it cannot check a segment, and each request renewed the damaged one.

**Fix.** An instance tells the relay of a segment that does not open, and the relay forgets it.

**Cost.** Anyone who reaches a relay can have it download a segment again. Instances of 5a990681 report nothing.

**Test.** `faults/client/relay-keeps-a-damaged-segment`.
