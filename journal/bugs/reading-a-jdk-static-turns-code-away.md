# Reading a static of the JDK's turns shared code away (fixed for String)

**Found by** a model tester, in the fix of [guarded-final-keeps-its-old-value](guarded-final-keeps-its-old-value.md).

**Showed as.** A library read `String.COMPACT_STRINGS` through `Unsafe`, as fastjson2 does. An instance lost all its code, and for good the entries that fold that static: 462 of shop's 2,912.

**Cause.** A hook cannot tell a reader from a writer, and marks the whole class. The seeder keeps its own code, so it publishes no variant that loads the static.

**Fix.** `String` is trusted whoever asks, as it was before.

**Cost.** A write to one of its statics goes unnoticed.

**Left (open).** Any other class of the JDK's. Outputs stay right, and the local C2 compiles those methods. A seeder that discarded its code too would publish variants. That was not tried.

**Tests.** `faults/reading-a-jdk-static-turns-code-away`, and `faults/reading-a-rarer-jdk-static-turns-code-away`, which is expected to fail.
