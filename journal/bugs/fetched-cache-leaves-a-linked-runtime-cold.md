# A fetched AOT cache leaves a linked runtime cold

**Found by** a model tester.

**Showed as.** `await` passed, and each instance that fetched the file got no code.

**Cause.** A JVM without an archive encodes classes in another way than one with an AOT cache.

**Fix.** A seeder without an archive makes no AOT cache, and names the remedy. Its instances get its code.

**Cost.** Such a runtime needs `--generate-cds-archive`, or a cache in its image. The case failed before the fix.

**Test.** `faults/aot/fetched-cache-leaves-a-linked-runtime-cold`.
