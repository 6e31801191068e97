# A bracket in `--name` broke a restart through a shell

**Found by** a model tester, on [the joined words](child-of-the-command-line-inherits-boot-path.md).

**Showed as.** `sh -c` refused the service's own command line.

**Cause.** Only spaces and semicolons were replaced.

**Fix.** So is every character that a shell heeds within a word.

**Cost.** `ps` shows commas for them.

**Test.** `faults/launcher/bracket-breaks-a-restart`.
