# A "retire --unused-for" or "expire" that is under way drops the other builds of a release, though its pin by a fingerprint has succeeded meanwhile (open)

**Found by** a model tester, at 160ad050.

**Promise:** O11 and O47. Of an overlapping `pin` and `retire` at most one succeeds, and a pin holds all builds of its release.

**Severity:** loss.

**Trigger:** A release has two builds. While `retire --unused-for` works through its list, `pin FINGERPRINT` names one of them, as it must if the name was used again. Both commands exit with 0, and the other build is dropped. The case holds `retire` up by a full pipe; a long list does the same. `expire` shares that code.

**Cause:** A shared pin exists only in the tool's first survey (`Releases.withPinsShared`). `PinCommand.call` stores it in the named build alone, and `RetireAttempt.goOn` and `Culling.objection` look only at the build's own notes.

**Seen:** 3 of 3. Control, with the pin first: 0 of 3.

**Test.** `faults/cluster/running-retire-drops-a-twin-of-a-new-pin`, an expected failure.
