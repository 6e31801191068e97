# A forged class passed another's digest

**Found by** an earlier review (K11).

**Showed as.** A plugin that returns `no jhmddC1D=O3bT` answered `payment accepted` in a warm instance, as the seeder's version of it did. The first literal was searched for by a short script.

**Cause.** Claims compared shapes, bytecode and texts by a 64-bit mix that can be run backwards. Members and names were looked up by such digests alone, too.

**Fix.** Claims hold a SHA-256. A member is found by its name's bytes. A name whose id another name has taken stands for nothing, so its entries stay out.
An older entry's 64-bit number is still read and shown, and matches nothing; no instance of this release has such an entry's build.

**Cost.** The pack of payments grew from 6.1 to 6.5 MB, and checking its claims took 798, 934 and 960 ms of CPU time, beside 412, 642 and 706, in three pairs on a loaded machine. An instance keeps each name's bytes while it keeps what the name stands for.

**Tests.** `faults/claims/forged-class-passes-anothers-digest`, `WorldTest` and `JvmClaimsTest`.
