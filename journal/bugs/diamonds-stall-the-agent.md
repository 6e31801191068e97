# Diamonds of interfaces stalled the agent

**Found by** a model, in a review of the code.

**Showed as.** A plugin's class had 26 levels of two interfaces, each of which extends both below. Plain `java` ran it within seconds. Its seeder had not exited after two minutes.

**Cause.** Four walks visited a supertype once for each path to it: those that note a class's loaders, check them in an instance, look for a member's declarer, and look for `main`.

**Fix.** Each visits a class once.

**Cost.** An instance makes a short list for each claim on a class's shape.

**Limits.** HotSpot walks each path too, though much faster: it took 0.12 s for 20 levels and 0.53 s for 24. `Declared.field` still does, as the VM does to resolve the same field.

**Test.** `faults/agent/diamonds-stall-the-agent`.
