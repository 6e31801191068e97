# After a half-copied plugin, a warm instance gave other answers

**Found by** a model tester, at e0f0cbc.

**Showed as.** A reference that had failed for good worked in cached code: 5,000 answers where a cache-free run fails.

**Cause.** Only a missing class, and the class that a reference names, were noted as unresolved. A damaged plugin that the named class extends was not, so its `PluginDigest` claim held once the copy had ended.

**Fix.** A failure carries each plugin that could not be defined for it, and a reference that fails for good notes them all.

**Cost.** Such an instance interprets what depends on that plugin.

**Test.** `faults/small/half-copied-plugin-makes-warm-output-differ`.
