# An array was read after a later store

**Found by** a model, in a program that tested code for AVX-512. Another model cut it down and fixed it.

**Showed as.** `a[0] = 1; h = Arrays.hashCode(a); a[0] = 2;` gave the hash of the array with the 2. `Arrays.equals` for bytes and chars did the same, and on JDK 21 so did `StringBuilder.getChars`. Plain `java` 21 and 25 go wrong once the method is hot, with or without AVX-512. An instance went wrong in its first 50 calls.

**Cause.** It is C2's, and known as JDK-8373591. The instructions for these intrinsics do not tell the scheduler which memory they read, so nothing keeps them before a store. A copy between bytes and chars is ordered only by the array that it writes.

**Fix.** In a seeder, `ArrayReads` gives each such instruction the memory of its array's elements, and puts a barrier for the compiler behind each such copy. An instance's own C2 stays as plain `java`'s.

**Not chosen.** Turning the intrinsics off would slow each hash of a long text. Telling the scheduler that they read all memory could make a cycle with a store on which their own arguments depend.

**Cost.** The intrinsics stay, and the barrier is no instruction. C2 loads fields again behind such a copy. We have not timed that by itself. With the fix, payments had 6,696 entries where it had 6,699, and ran at 97 to 99% of plain `java` on a busy machine.

**Test.** `faults/claims/array-is-read-after-a-later-store`. Without the fix, its six hashes and comparisons are wrong on both JDKs, and its `getChars` on JDK 21. We saw no wrong answer from the intrinsics that search or compare texts, or that encode chars. They have the same flaw and get the same fix.
