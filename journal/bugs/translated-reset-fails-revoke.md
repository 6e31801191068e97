# A translated reset fails `revoke`

**Found by** a model tester, in [the fix for timeouts](revoke-takes-a-timeout-for-an-end.md).

**Showed as.** On a node with a German locale, an instance that was killed in its download counted as silent for an hour.

**Cause.** Java gives a failed write no number, only the system's words. The node looked for the English ones.

**Fix.** Nodes and tools start with `LANGUAGE=C`, which glibc puts before every other choice of language.

**Cost.** The system's part of a tool's error is now in English, like the rest of it.

**Since then.** The case went together with the count of instances that have not confirmed; see [a final revocation](../final-revocation.md).
