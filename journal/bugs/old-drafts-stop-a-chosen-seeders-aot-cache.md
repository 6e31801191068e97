# Old drafts stop a chosen seeder's AOT cache

**Found by** a model tester.

**Showed as.** After 32 starts in a day, a chosen seeder made no file.

**Cause.** Ended starts left their drafts for a day, and a folder takes 64.

**Fix.** A start that finds the folder full removes the drafts whose list no process has open. A lease tells that.

**Cost.** None. Where leases are refused, or 32 such instances still run, the limit holds as before. The case failed before the fix. Its first form gave the maker 15 s, and failed twice at a load of 280 though the file was made. With the bug no maker starts, so it now waits longer.

**Test.** `faults/aot/old-drafts-stop-a-chosen-seeders-aot-cache`.
