# With `--aot`, a jar that was replaced during the start ran as a mix

**Found by** a model tester.

**Showed as.** A deploy renamed a new jar into place while the JVM booted. The service ran the old jar's cached classes with the new jar's others.

**Cause.** The agent took the files that it found before `main` for those that the launcher had summed.

**Fix.** Before it sums them, the launcher adds up the jars' inodes and times of change, and hands that number to the agent. If the agent finds another, the service goes on without the cache.
A lone jar is checked again once it is open.

**Cost.** One run of `stat`, which must give nanoseconds. Not timed.

**Test.** `faults/aot/aot-misses-jar-replaced-in-the-launch`.
