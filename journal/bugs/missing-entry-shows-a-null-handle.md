# A missing entry showed that a private handle was not null

**Found by** a model tester.

**Showed as.** A getter had an entry only if its static handle was null.

**Cause.** The refusal went by the field's value.

**Fix.** It goes by the field's type.

**Cost.** Code that reads a null static of a handle's type is not shared. A handle in a field of another type may be hidden from C2, and calls through it are then slower.

**Test.** `faults/secrets/missing-entry-shows-a-null-handle`.
