# Open: a rotation of the key doubles the packs' room

**Found by** a model tester.

**Showed as.** A node whose disk held each pack twice ran out of room for a pack of 200 MB once it had two keys. No instance finished its boot there. Nothing was lost.

**Cause.** An edition is sealed once for each fleet key and each readers' key, so that the kernel can send it as it is.

**Fix.** None was coded. To write a key's file only when it is asked for would pass the case, but all four keys are in use in the later steps.
To seal for the second key while sending, or once under a key that the answer names, would end it. One needs a second way to send packs, and the other a new protocol. The runbook now names the room.

**Test.** `faults/rotation-doubles-the-packs`, expected to fail.
