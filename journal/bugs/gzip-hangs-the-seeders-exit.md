# Compression hung a seeder's exit

**Found by** a model tester.

**Showed as.** Under the serial or parallel collector, the seeder needed SIGKILL.

**Cause.** A thread entered a critical region after it was told to suspend. The look that would have let it go allocated first, and so waited for the collection that this thread held up.

**Fix.** A look reads the VM's own list of threads, and allocates nothing. [The design](../a-seeders-exit.md) has more.

**Cost.** None.

**Test.** `faults/seeder/gzip-hangs-the-seeders-exit`.
