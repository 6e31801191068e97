# A name past U+FFFF lost its claims

**Found by** a model tester, at e0f0cbc.

**Showed as.** A static read as 0, since its class's initializer never ran.

**Cause.** The VM's symbols are in modified UTF-8, and we read and looked them up as standard UTF-8. The field then had no declarer, and `Initialized` was left
out in silence.

**Fix.** `VmSymbol` converts both ways as class files do. A member that no class declares refuses the entry.

**Cost.** Code with a reference to a missing member is not shared.

**Test.** `faults/claims/name-beyond-the-bmp-skips-initializer`, `VmSymbolTest`.
