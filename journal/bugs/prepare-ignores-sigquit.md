# `prepare --aot` ignored SIGQUIT

**Found by** a model reviewer.

**Showed as.** It printed its threads on standard output, and went on.

**Cause.** The launcher becomes a JVM, which keeps that signal for itself.

**Fix.** A native handler raises SIGTERM in its place.

**Cost.** No thread dump of `prepare` by that signal.

**Test.** `faults/aot/prepare-ignores-sigquit`, which failed without the fix.
