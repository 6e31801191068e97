# The added heap did not fit the heap's file system

**Found by** a model tester.

**Showed as.** With `-XX:AllocateHeapAt` on a file system of the heap's size, the JVM did not start.

**Cause.** The JVM allocates that file whole, with the agent's 8 MB.

**Fix.** The launcher runs such a service as plain `java`. A look at the free space would not do, as other JVMs may share it.

**Cost.** A service with that flag starts cold.

**Test.** `faults/launcher/added-heap-does-not-fit-its-file-system`.
