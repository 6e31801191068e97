# A seeder overflowed on code that it had refused

**Found by** a model tester.

**Showed as.** A `StackOverflowError` in a seeder, at a depth that plain `java` always serves.

**Cause.** Code whose frame was too large to share stayed in use after the last try.

**Fix.** The seeder then leaves that method to C1.

**Cost.** That method stays slower in the seeder. The large frames still run during the tries, and a seeder without doubled stacks still runs frames of up to twice the interpreter's.

**Test.** `faults/stack/seeder-overflows-on-its-refused-code`.
