# A revocation was not heard beside a long side poll

**Found by** a model tester, at 160ad050.

**Showed as.** An instance read a pack of over 4 MiB at 500 kB/s while a seeder saved 10 MB. Revoked code was handed out for 7 to 15 s, in 4 of 4 runs.

**Cause.** Only an answer's head tells of a revocation. The polls that ask for one beside a pack also bring new entries, and so both connections were in long answers.

**Fix.** A side poll that is itself a long download gets side polls of its own, once a second. They bring no entries.

Bounding the side poll's answer would not do. One segment takes 1.5 s on that link, and a fast link needs many segments in each answer.

**Cost.** A third connection, while a side poll takes over a second.

**Test.** `faults/client/revoke-is-not-heard-beside-a-long-side-poll`, and `FollowingTest.revocation_whileAPackAndASidePoll...`.
