# A seeder's exit gave C2 methods that HotSpot never compiles

**Found by** a model tester, at e0f0cbc.

**Showed as.** At its exit a seeder took 1.5 GB of native memory for a hot method of over 8,000 bytes, and crashed under a memory limit.

**Cause.** `Sweep` asks the compile broker directly, and the test of a method's size is in HotSpot's policy.

**Fix.** `Sweep` leaves out what `Exclusions` has.

**Cost.** None: instances refuse such code anyway.

**Test.** `faults/seeder/seeder-compiles-huge-method-at-exit`.
