# A key that was listed twice made the pack key public

**Found by** a model tester.

**Showed as.** With one key on both lines of the nodes' file, a program with no key opened recorded packs.

**Cause.** The pack key joins the keys' shares by XOR, so equal shares cancelled.

**Fix.** `FleetKey` keeps each key once, however it was put together.

**Cost.** None. Files without a repeated key give the same pack keys as before.

**Test.** `faults/keys/key-listed-twice-opens-all-packs`.
