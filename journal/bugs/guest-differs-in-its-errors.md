# A guest differs from `java` in its errors

**Found by** an earlier review (K15).

**Shows as.** A `NullPointerException` has no message. A class that only an uncalled method needs is not missed. Two million small objects fit into 64 MB under `java`, and not in a guest.

**Cause.** The small runtime makes its own exceptions, does not verify the build's classes, and keeps an object's fields in arrays.

**Fix.** Objects [count by HotSpot's sizes](../guest-heap.md). A class that [names an absent one](../linking.md#verifying-classes-that-name-strangers) is verified before it is initialized.
The messages of a null and of a bad cast are built as HotSpot builds them, once for each failing instruction; 34 kinds are compared with `java`'s, cold and hot.
We first guessed that HotSpot calls a parameter `<local1>`. The comparison showed `<parameter1>`, unless it has been written.

**What is left.** The messages of linkage errors and of failures inside the library. [A stale jar's `VerifyError`](stale-jar-stops-one-method.md) was fixed later.

**Test.** `faults/small/guest-differs-in-its-errors`.
