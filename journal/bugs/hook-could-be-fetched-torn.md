# A hooked call could be fetched torn (K7)

**Found by** a model, in a review of the code.

**Showed as.** Never seen. One call in `decode_klass_not_null` spans two cache lines, so a compiler's thread could have run half of the new distance.

**Cause.** `Detours` changed all four bytes of the distance while other threads ran.

**Fix.** It changes only the top byte. The trampoline lies a multiple of 16 MB from the callee, where that byte leads.

**Cost.** A page for each hook.

**Test.** None can force the race. `DetoursTest` redirects calls in that function of its own JVM, and finds one byte of each changed.
