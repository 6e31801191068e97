# A seeder's exit called the service's class loader

**Found by** a model tester, at e0f0cbc.

**Showed as.** A stopped plugin's loader was asked, on the agent's thread, for a class that plain `java` never loads.

**Cause.** Before it queues a method for C2, HotSpot loads the classes in its descriptor on the calling thread.

**Fix.** `Sweep` asks only for methods whose loader has given all of those. One of the JDK's loaders may also be asked for a class that the boot loader has.

**Cost.** Such a method gets no entry unless it became hot enough for C2 before the exit.

**Test.** `faults/seeder/seeder-exit-calls-the-services-loader`.
