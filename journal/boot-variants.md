# Entries that wait through the boot

**Problem.** Halfway through shop's boot, `explain` listed 464 methods whose entries waited, and they were the boot's hottest. The seeder has one profile for the boot and the traffic.
So `ConcurrentHashMap.get`, and all that inlines it, tests for a key class of Jackson's, and waits until the instance has loaded that. Meanwhile such a method ran in C1's code with profiles, and often went on to the local C2,
whose code then kept the entry out.

Both designs below were built.

| Design | How it works |
| --- | --- |
| Boot variants | While classes still come, the seeder has C2 compile each method at 2,000 calls and at each tenfold, publishes that under a routine of its own, and goes back to profiling. An instance installs it, and displaces it once the serving entry holds. [The patch](patches/boot-variants.patch) has it. |
| Stopgaps | A method whose entry waits gets C1's code that only counts, from which the JVM does not go on to C2. That ends with the wait, at a million calls and turns of loops, or 3 s after code has stopped coming in. |
