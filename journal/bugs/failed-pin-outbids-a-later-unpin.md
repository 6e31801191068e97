# A failed pin or revoke outbid a later unpin or lift

**Found by** a model tester.

**Showed as.** A `revoke` reached one node and failed. A lift on the majority passed, and the build was revoked when the partition healed.

**Cause.** A change was numbered past what a majority had, and the minority's note had a higher number.

**Fix.** A change first saves its number as a `TICKET`, which changes nothing. Any later change sees that ticket, and takes a higher number.

**Cost.** Each change is two saves.

**Not chosen.** Reserving the number with a note that repeats the old state needs no new kind. But of two overlapping revokes, the second one's reservation could then lift the first.

**Test.** `faults/cluster/failed-pin-outbids-a-later-unpin`, and `BuildNotesTest`.
