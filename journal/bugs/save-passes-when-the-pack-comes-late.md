# `save` passed for a value that arrived from one node while it waited

**Found by** a model tester, at e054201.

**Showed as.** With two of three nodes down, `KeyedCache.save` returned "", and the value was lost with the third's disk.

**Cause.** `Sharing.save` told the client of the received entries in use once, before it waited. An entry that came later withdrew the draft, and nobody asked for a majority of it.

**Fix.** `save` goes round again while entries have come into use. An entry is noted before the draft is withdrawn for it.

**Cost.** A `save` beside a stream of installs may wait longer, within its limit.

**Test.** `faults/client/save-passes-when-the-pack-comes-late`.
