# A reader's poll made other feeds skip entries

**Found by** a model tester.

**Showed as.** After a poll with the position -5, a follower that had moved got none of 20 saved entries.

**Cause.** The negative number made an empty edition that claimed to meet every follower's need.

**Fix.** `ByteReader.natural` refuses a number past 63 bits. Positions and the epochs of requests are read with it.

**Cost.** None.

**Test.** `faults/keys/reader-makes-other-feeds-skip-entries`.
