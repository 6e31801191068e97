# The first object for a parameter crashed shared code

**Found by** a model tester.

**Showed as.** A parameter was always null in the seeder. Its first real value ended each instance with a fatal error.

**Cause.** A hook skipped HotSpot's loading of a descriptor's classes. C2 takes a parameter whose class is not loaded to be always null.

**Fix.** The hook is gone. Our own threads leave out a request to C2 that would load a class. Code is not shared if the class of a parameter could not be loaded. [The other hooks](../hooks-on-c2.md) were read for the same mistake.

**Cost.** Such an entry waits until the instance has loaded the class. A lukewarm method with such a parameter gets no entry. Neither was timed.

**Test.** `faults/claims/late-parameter-class-crashes`.
