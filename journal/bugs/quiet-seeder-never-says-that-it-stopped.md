# A quiet seeder did not say that a full heap had stopped it

**Found by** a model, in the first test of a seeder that meets a full heap (K43).

**Showed as.** The service let go of its memory and idled. The seeder had stopped, and 100 s later had not said so.

**Cause.** It waited for room to say it by the heap's counts alone, in which garbage is used memory until the service sets off a collection.

**Fix.** It tries an allocation now and then, as an instance does.

**Cost.** The line comes a second later at the earliest.

**Test.** `faults/seeder/seeder-runs-out-of-room`, which also fills a seeder's code cache.
