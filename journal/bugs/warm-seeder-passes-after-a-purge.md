# A warm seeder passed after a purge

**Found by** a model tester.

**How it showed.** A seeder that had taken its code from the cache exited with 0, though a purge had emptied the cache. No release had this.

**Cause.** A revocation and a purge both made it forget which entries it relied on.

**Fix.** It remembers them until it has published code of its own. They cannot come back that way, since no node hands them out.

**Cost.** None is known. It was not timed.

**Test.** `faults/client/warm-seeder-passes-after-a-purge`.
