# A rotation of the key doubles the packs' room

**Found by** a model tester.

**Showed as.** A node whose disk held each pack twice ran out of room for a pack of 200 MB once it had two keys. No instance finished its boot there. Nothing was lost.

**Cause.** An edition is sealed once for each fleet key and each readers' key, so that the kernel can send it as it is.

**What failed.** Files for the first key and its readers only, with each frame read, opened and sealed again as it is sent to a holder of the second. The case passed, and instances booted under the second key.
But a herd of 100 on a pack of 8 MB took the node 5.6 s of CPU time in place of 1.8 (one run each, on busy cores), and that work is on the threads that answer all requests.
Each download also holds a whole frame in the heap, outside any budget. From step 3 until the next deploy every instance holds the second key, so this would put each herd at risk to spare a short disk. It was not kept.

**Fix.** One copy, under a key that the answer carries; see [the design](../service-keys.md#packs). Only instances of earlier releases still cause copies.

**Test.** `faults/keys/rotation-doubles-the-packs`.
