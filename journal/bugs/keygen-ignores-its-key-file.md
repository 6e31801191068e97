# `keygen` ignored `--key-file`

**Found by** a model tester.

**Showed as.** `keygen --key-file fleet.key pay.key` exited with 0, and wrote a key that no node knows.

**Cause.** Without `--service` or `--reader` it makes a new fleet key, and did not look at that option.

**Fix.** That is now an error, with status 2.

**Cost.** A script that gives the option in vain must leave it out.

**Test.** `faults/keys/keygen-ignores-its-key-file`, which failed without the fix.
