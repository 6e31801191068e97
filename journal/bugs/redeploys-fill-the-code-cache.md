# Redeploys fill the code cache

**Found by** a model, which tested the fix of [the ageing of shared code](installs-age-shared-code-out.md). No release had it.

**Showed as.** A host with a code cache of 16 MB deployed 800 methods 120 times. It made 44,585 installs, and 126,373 tries found no room. cd585b2e made 100,720, and always had room.

**Cause.** HotSpot asks for a collection when its code cache has grown, or when a tenth is left. Installs no longer counted as growth, and they stop when an eighth is left. So the code of undeployed classes stayed until something else had the heap marked.

**Fix.** Installs count as growth again once under a quarter of the cache is free. That alone did not do under ZGC, which notes the cache's use before it frees dead code. So an install also lowers that note to what is used now.

**Cost.** A start that fills three quarters of its code cache can have its code aged out, as before.

**Test.** `faults/agent/redeploys-fill-the-code-cache`. Without the fix, 20 of its 40 deploys got code.
