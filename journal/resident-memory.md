# Why a warm instance took more memory with G1

**Problem.** With G1, warm instances of documents and shop were resident with 131 and 138% of plain `java`'s memory, and payments with 92%. The gate is 110%.

## Two causes

Documents ran on two cores with `-Xmx512m`, native memory tracking and the collector's log. The machine has so much memory that the initial heap is all 512 MB.

| | Plain | Warm, before | Warm, now |
| --- | --- | --- | --- |
| G1's first marking | After 11 s, at the metaspace's threshold | Never | After 9 s |
| Committed heap, MB | 279 | 514 | 285 |
| Ours, off the heap, MB | | 47 | 13 |
| Resident, MB | 379 | 526 | 371 |

**G1 gives heap back only when it has marked.** Plain `java` fills the metaspace with profiles and the code cache with C1's code, and either makes G1 mark. The heap then shrinks to a few times the live data, and grows
halfway back if collections get too frequent. A warm instance of documents used 17 MB of metaspace against 19, stayed under the threshold, and kept a young generation of 300 MB. Shop marks three times in its boot either way, and
plain `java` once more for its code cache, which took its heap from 296 to 137 MB.

**A trickle of installs kept the pack.** Entries were dropped 15 s after the last install. Since lukewarm methods have entries, a few go in every ten seconds for minutes, and 43 MB stayed.

## Options

| Option | Verdict |
| --- | --- |
| `-XX:G1PeriodicGCInterval`, or a smaller initial heap | It changes the service's own settings for good, and would help plain `java` too. |
| Lower the metaspace's threshold by what the profiles would have taken | A guess at a number, and it would mark in the middle of the boot. |
| Drop all entries after a fixed time | The late ones would be fetched singly, and not at all while the cache is down. |
| **When a flood of installs ebbs, drop the installed entries and the names, and have G1 mark once** | Chosen. Unused entries are 3 MB of the 43. |

The ebb is measured in CPU time, so a service that idles after its boot keeps its entries. G1 is left alone if the heap is at its minimum, as with `-Xms` equal to `-Xmx`.

**Cost.** On documents: pauses of 8 and 13 ms, five early collections of 2 to 6 ms, and the faults for the pages that come back. The smaller heap is collected as often as plain `java`'s.

## Result

One start each, on a busy machine. Shop was resident with 447 MB against 456, and documents with 371 against 379. After a full collection documents held 0.9 MB more than plain `java`. Shop held 5.5 MB more, of which at least
1.5 MB was the JDK's softly held data on reflection, which the older plain JVM had dropped.

**The live heap,** by `lab bench java` with the serial collector and `-XX:MarkSweepAlwaysCompactCount=1`, without which fillers count as live. Quotes beside OpenTelemetry held 34.7 MB against 33.3, and was resident with 106%.
Shop held 33.5 and 33.4 MB in two starts, and their plain twins 27.9 and 31.4. So the twins differ by more than the gate allows us. We take that for softly held data again, but did not count it.

**Not done.** `malloc_trim` gave back 8 MB in a warm payments, and 30 MB in a plain one that was still compiling. So it would be no gain of ours.

**What remains.** G1's size after a marking depends on what was allocated during it and on the next few pauses, so single pairs still differ either way. Shop's heap came out at 174 MB against 137. A warm instance's peak, before
the marking, is that of its whole initial heap. The catalog of claims stays, with 10 to 20 MB.
