# Two routines had one name on the wire

**Found by** a model tester, at e0f0cbc.

**Showed as.** Code for a name with an unpaired surrogate was installed for the name with `?` there.

**Cause.** `ByteWriter.string` wrote UTF-8, which has no form for such a character.

**Fix.** It takes three bytes, as its neighbours do. Every other text keeps its bytes, so stored data is unchanged.

**Cost.** Nodes must be upgraded before instances publish such names.

**Test.** `faults/client/routine-names-merge-on-the-wire` and `ByteReaderTest`.
