# Redeploys filled a seeder's heap

**Found by** a model, from a model tester's lead.

**Showed as.** Over 2,000 redeploys, a seeder's live heap grew from 4.3 to 8.8 MB.

**Cause.** Its tables by the addresses of classes and methods were never pruned, or only when C2 rested. Its first session was never freed either.

**Fix.** After each 1,000 compiles it drops the methods that are gone, and begins a new session if they are many. The survey keeps only each method's last compile, once it has eight for each on average.

**Cost.** A walk over all methods for each 1,000 compiles. A seeder still keeps the id of each entry that it has published.

**Test.** `faults/seeder/redeploys-fill-a-seeders-heap`, which we saw fail without the fix.
