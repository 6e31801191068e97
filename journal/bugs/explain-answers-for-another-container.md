# `explain --pid` answered for another container's service

**Found by** a model tester.

**Showed as.** Of two containers with one `/tmp` and the same process id, both heard the service that had started last.

**Cause.** The socket was named by the process id alone, and a service took one that it found for a dead process's.

**Fix.** Inside a container the name also has the number of the namespace of process ids.

**Cost.** Ask from inside the service's container, with the same release of fleetwarm as it runs.

**Test.** `faults/agent/explain-answers-for-another-container`.
