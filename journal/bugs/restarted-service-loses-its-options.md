# Restarted service loses its options

**Found by** a model.

**Shows as.** A service that restarts itself through its start script loses --stats, --metrics, --name and --auto-seed for good, in silence.

**Test.** `faults/launcher/restarted-service-loses-its-options`.

**Cause.** A JVM marked its descendants, and one with the same options took them for inherited, even if the launcher had been given them anew.

**Fix.** The mark and the search for ancestors are deleted. The launcher passes no option on, so only an agent that was named by hand could inherit any. Two live JVMs with one start script now both write its `--stats`, as they were told to.
