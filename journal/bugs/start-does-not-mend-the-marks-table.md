# A start did not mend the marks' table

**Found by** a model tester.

**Showed as.** After one changed bit beside the first commit mark, a lone node set 15,000 entries aside.

**Cause.** A start read the marks without the mender, and its search for damage had not reached their table.

**Fix.** It reads them as it does any other key, and mends what it meets.

**Cost.** The marks are read once more.

**Test.** `faults/disk/start-does-not-mend-the-marks-table`, which failed without the fix for its tester.
