# A seeder lost the Vector API's instructions

**Found by** a model tester. e0f0cbc has it too.

**Showed as.** A seeder gave other numbers for `lanewise(EXP)` than hot plain `java`, and made 178,000 calls a second in place of 9.6 million, for as long as it ran.

**Cause.** The species in a `static final` is private, so the seeder hid that field from C2 and compiled again. Without the constant, C2 calls the API's fallbacks in Java. That code was refused too.

**Fix.** Code that has an object or a class of the Vector API as a constant is refused before anything is hidden, and stays in use.

**Cost.** A method that only asks a species for its length is no longer shared.

**Limits.** Other code can still hide a private static that vector code reads too, as an `int` or a `List.of`. [Records](species-in-a-record-is-hidden.md) are looked into.

**Test.** `faults/seeder/seeder-loses-vector-instructions`.
