# A guest printed other bytes than under java

**Found by** a model tester, at e0f0cbc.

**Showed as.** In the C locale `java` printed `caf?` and the guest UTF-8. `-Duser.language` and `-Dline.separator` had no effect.

**Cause.** The output streams fixed UTF-8 and the host's line separator, and `-D` options reached only the guest's `getProperty`.

**Fix.** The streams take the encoding that `java` would, and lines end as the guest's setting says. The host takes the guest's language. An unknown encoding is refused.

**Cost.** A guest in the C locale that relied on UTF-8 needs `-Dstdout.encoding=UTF-8`, as under `java`.

**Test.** `faults/small/guest-ignores-locale-and-encoding`.
