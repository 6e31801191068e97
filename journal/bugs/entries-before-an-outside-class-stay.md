# Another release installed what a seeder had published before it gave up (open)

**Found by** a model tester, at 5a990681.

**Showed as.** A seeder loaded an undeclared plugin after 5 s, and stopped. A release with another plugin had the same fingerprint, and installed about 40 entries.

**Cause.** The seeder told `await` and the election, but nothing told the instances.

**Tried.** In [a patch](../patches/withdrawals.patch), the seeder publishes a `Withdrawal`, an entry that leads each later pack. An instance that receives it drops all shared code and takes no more, and a seeder that receives it fails `await`. Its name has a hash of the declared paths, since `--plugin-path` and `--not-code` mend the service without changing its fingerprint. A revocation would have needed an operator's key, and a lift after each such mending.

**Why it is out.** A service that loads an undeclared class late was wholly cold with it, and so was one whose seeder had [a tool attached](attached-tool-withdraws-a-seeded-build.md). Without it, the other release still checks each entry's claims, and no wrong output was seen.

**What it left.** No seeder can foresee the class, so another release can run the entries until the withdrawal is saved, and for good if the seeder is killed first. In another cohort that has entries of its own, those come first in the pack, and are dropped when the withdrawal follows. So do those of a pack that is older than the withdrawal. That is probably why the case still failed in 1 of 5 runs.

**Test.** `faults/fingerprint/entries-before-an-outside-class-stay`.
