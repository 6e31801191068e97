# A generated class of a deleted copy stopped a seeder

**Found by** a model tester.

**Showed as.** `await` failed if a proxy had the `CodeSource` of a true copy of a root's jar, and the copy was deleted at once. [An earlier fix](deleted-namesake-passes-await.md) brought this.

**Cause.** Each class with a deleted jar's location had to be in a root's archive of that name. A generated class is in none.

**Fix.** The JDK keeps the index of an open jar. A class that the index lacks did not come from that jar, and counts as generated. To pass each name that the root's archive lacks would have let in a jar with more classes. Once the loader has closed the jar nothing tells, and the seeder still gives up. The case failed before the fix.

**Cost.** A search of the index, only for a class that would have stopped the seeder.

**Test.** `faults/fingerprint/generated-class-of-a-deleted-copy-stops-a-seeder`.
