# A lift ended a service with a tight heap

**Found by** a model tester.

**Showed as.** With 900 KB free and `-XX:+ExitOnOutOfMemoryError`, it exited with 3.

**Cause.** The agent tried an allocation of 2 MB before it started anew.

**Fix.** It tries one only after the heap has been full. After a lift or an election it only looks at the free room.

**Cost.** Such a service takes no code until it has 2 MB free.

**Test.** `faults/agent/lift-ends-a-service-with-a-tight-heap`. It also fills the agent's room now, and still fails, with the status 3, if the trial allocation is put back.
