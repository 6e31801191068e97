# Three dead addresses beside three nodes stopped all saves

**Found by** a model reviewer.

**Showed as.** A client that named a cluster of three and three former addresses saved nothing. Under e0f0cbc it did.

**Cause.** [The rule against a lone node](lone-replacement-passes-for-a-majority.md) wanted a cluster with more than half of the addresses.

**Fix.** Half will do for a cluster of three or more, which no single node's mistake can form. With more dead addresses than nodes the refusal stays: three of seven may be replacements that were given only each other.

**Cost.** None.

**Test.** `PublishAttemptTest`.
