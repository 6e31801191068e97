# An address in a generated class's name was published

**Found by** a model tester.

**Showed as.** `inspect` showed `Client$10_20_113_217`.

**Cause.** A name could have any number of counters of three digits.

**Fix.** A name of a class or a member may add only one counter to what its sources say.

**Cost.** Code that needs a class with two counters is not shared.

**Test.** `faults/secrets/address-in-a-class-name-is-published`.
