# Restarted service loses its options (open)

**Found by** a model.

**Shows as.** A service that restarts itself through its start script loses --stats, --metrics, --name and --auto-seed for good, in silence.

**Test.** `faults/launcher/restarted-service-loses-its-options`, an expected failure.
