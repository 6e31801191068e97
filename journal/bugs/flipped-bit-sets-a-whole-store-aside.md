# A flipped bit in last-commit set a whole store aside

**Found by** a model that reviewed the code of e0f0cbc.

**Showed as.** Seven of eight flips in that file made a whole store pass for one that lacked commits.

**Cause.** The file had no checksum.

**Fix.** It has a CRC-32C, and says nothing if that is wrong. A file of eight bytes, from an earlier release, counts as before.

**Cost.** Damage to both this file and the log's end passed, until the file got [a twin](cut-log-without-its-mark-passes.md).

**Test.** `RocksDiskTest.open_anyBitOfTheLastCommitsNumberFlipped_keepsTheStore`.
