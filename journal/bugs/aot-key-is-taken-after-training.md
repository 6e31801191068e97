# A jar rebuilt during prepare got the old classes

**Found by** a model tester, at e0f0cbc.

**Showed as.** The old classes ran under the new jar's key.

**Cause.** The jars were summed after the training run.

**Fix.** They are summed before it, and `prepare` fails if they differ at its end.

**Cost.** None measured.

**Test.** `faults/aot/aot-key-is-taken-after-training`.
