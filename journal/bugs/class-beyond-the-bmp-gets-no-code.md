# A class whose name passes U+FFFF was never found

**Found by** a model, looking for more of [the mistake in members' names](name-beyond-the-bmp-skips-initializer.md).

**Showed as.** A method that read a static of such a class never got its cached code. No wrong answer was seen.

**Cause.** `VmLoader` looked the name up in plain UTF-8, and the VM keeps it in modified UTF-8.

**Fix.** It uses `VmSymbol`'s encoding, at no cost.

**Test.** `faults/claims/class-beyond-the-bmp-gets-no-code`, which also checks that such code waits for the class's initializer.
