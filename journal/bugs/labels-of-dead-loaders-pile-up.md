# The agent never forgot a class loader

**Found by** a model tester, at e0f0cbc.

**Showed as.** The heap of a service that keeps making short-lived loaders grew without a bound.

**Cause.** `Loaders` kept a label for every loader that it had met.

**Fix.** It hears of unloaded ones through a reference queue, and drops them. It keeps a label that an entry has named, as a successor under that label must
still drop the verdicts. The build's entries bound those.

**Test.** `faults/agent/labels-of-dead-loaders-pile-up`.
