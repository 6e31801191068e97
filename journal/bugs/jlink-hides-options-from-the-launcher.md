# The launcher saw only the -XX options that jlink built in

**Found by** a model tester, on the rewritten launcher.

**Showed as.** A built-in system class loader stopped the JVM, and a built-in Vector API lost half its lanes in a seeder.

**Cause.** `PrintCommandLineFlags` prints nothing else.

**Fix.** The launcher reads the JVM's log of its arguments, and asks a linked runtime for its modules.

**Cost.** None beyond the earlier probe.

**Test.** `faults/launcher/jlink-hides-options-from-the-launcher`.
