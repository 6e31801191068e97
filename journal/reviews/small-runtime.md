# Review of the small runtime's heap, messages and unread answers

A model that wrote none of the change read it, and ran guests beside `java` and release ad5bf258.

## What was tried

| Trial | Result |
| --- | --- |
| 27 ways to meet a null, with and without `javac -g`, cold and hot | The same messages as under `java` |
| Filling 8 MB with each of 12 kinds of value, interpreted and optimized | Both tiers ran out at the same object. |
| 9 ways to name a missing class, with and without `prepare` | The same errors as under `java` |
| 40 clients that take 160 answers of up to 12 MB late, or hang up in the middle | Each answer that was read was whole, and the file ended empty. |
| Appending to a kept `StringBuilder` until it fails, and then going on | **The guest died** at its next allocation. `java` and ad5bf258 went on. |
| `setLength` of 100 MB under `-Xmx32m` | **It passed.** `java` and ad5bf258 refused it. |
| A builder of 20 million letters that gets one beyond Latin-1, under `-Xmx32m` | **It passed**, as each letter counted one byte. |
| Running the cluster's cases against ad5bf258 | **Their clients no longer compiled.** |

The first two findings and the last were fixed. The third is a stated difference. Guests with a cache and the change to `KeyedCache` were only read.

## Changed tests

| Test | Verdict |
| --- | --- |
| `faults/small/guest-differs-in-its-errors` | Stricter: it only adds comparisons. |
| `FullHeapTest` | As strict. Without the new patch, few allocations would meet the planted failure. |
| `GateTrapsTest` | As strict. The class still loads in the middle of the compile. |
| `LauncherIT` | As strict for the new meaning of `-Xmx`, which `MemoryIT` checks to the object. |
| `faults/cluster/ready-node-refuses-all-polls` | Only a word of the record changed. |
