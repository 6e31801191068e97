# One service's name stops every expiry

**Found by** a model tester.

**Showed as.** A name of 20 KB overflowed the stack of `expire`.

**Cause.** The pattern of a version recurses, and only clients checked names.

**Fix.** Nodes refuse such a name, and `BuildName` looks for no version in one that is too long.

**Cost.** None.

**Test.** `faults/keys/one-services-name-stops-every-expiry`
