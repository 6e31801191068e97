# Another release installed what a seeder had published before it gave up (partly open)

**Found by** a model tester, at 5a990681.

**Showed as.** A seeder loaded an undeclared plugin after 5 s, and stopped. A release with another plugin had the same fingerprint, and installed about 40 entries.

**Cause.** The seeder told `await` and the election, but nothing told the instances.

**Fix.** The seeder publishes a `Withdrawal`, an entry that leads each later pack. An instance that receives it drops all shared code and takes no more, and a seeder that receives it fails `await`. Its name has a hash of the declared paths, since `--plugin-path` and `--not-code` mend the service without changing its fingerprint. A revocation would have needed an operator's key, and a lift after each such mending.

**Cost.** A service that loads an undeclared class late is now wholly cold until the class is declared. It used to get the entries from before that class.

**Left.** No seeder can foresee the class, so another release can run the entries until the withdrawal is saved, and for good if the seeder is killed first. In another cohort that has entries of its own, those come first in the pack, and are dropped when the withdrawal follows. So do those of a pack that is older than the withdrawal. That is probably why the first case still fails now and then, and it stays open.

**Test.** `faults/fingerprint/entries-before-an-outside-class-stay`, `faults/fingerprint/withdrawn-code-returns-once-declared` and `WithdrawalTest`.
