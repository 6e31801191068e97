# Arrays.copyOf with a class that is no array stopped the instance

**Found by** a model tester, as a lead at e0f0cbc.

**Showed as.** Through a raw type a guest got an array whose class was `String` or `int`, and a call on it ended the program.

**Cause.** The native took the class's name for an array's.

**Fix.** It throws what `java` does.

**Cost.** None measured.

**Test.** `faults/small/copy-to-no-array-stops-the-instance`.
