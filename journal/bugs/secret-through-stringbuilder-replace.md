# A secret in a StringBuilder passed for a constant

**Found by** a model tester, at e0f0cbc.

**Showed as.** A PIN that an initializer put into a template with `replace` or `setCharAt` stood in an entry's claims.

**Cause.** The analysis models a builder as a sequence without fields. It followed the methods that it had no summary for, and dropped their reads and stores of the builder's fields.

**Fix.** An object whose fields are used and not modelled escapes (`Heap`). The methods of strings, numbers and `Math` are now listed as pure, where the impure ones were listed.

**Cost.** Such a static is private even if all its inputs are constants.

**Test.** `faults/secrets/secret-through-stringbuilder-replace`, and `ContainersTest`, which gives a secret to each method of the builders and of eight collections that takes numbers, texts or objects.
