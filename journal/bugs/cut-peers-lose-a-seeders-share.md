# A seeder lost its share while nodes were cut off from each other

**Found by** a model tester. It came with the fix for [a seeder that was cut off](cut-off-seeder-loses-its-kept-share.md).

**Showed as.** A batch seeder saved its code, exited 20 s late, and left its build at 0%.

**Cause.** It asked for the last round before it kept its share, and counted only nodes that are ready. One that is cut off from its peers is not, though it saves.

**Fix.** Any majority may answer that question.

**Cost.** If one of them is unconfirmed, the seeder can miss the last round, and lose its share as in that bug.

**Test.** `faults/seeding/cut-peers-lose-a-seeders-share`.
