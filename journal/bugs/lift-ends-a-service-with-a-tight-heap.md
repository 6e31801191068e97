# A lift ended a service with a tight heap

**Found by** a model tester.

**Showed as.** With 900 KB free and `-XX:+ExitOnOutOfMemoryError`, it exited with 3.

**Cause.** The agent tried an allocation of 2 MB before it started anew.

**Fix.** It tries one only after the heap has been full. After a lift or an election it only looks at the free room.

**Cost.** Such a service takes no code until it has 2 MB free.

**Since then.** The case went together with lifts and purges; see [a final revocation](../final-revocation.md).
