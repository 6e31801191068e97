# A purged AOT cache stayed in its folder

**Found by** a model tester.

**Showed as.** A host ran no `--fetch` between a revocation and its purge. Its next `--fetch` kept the file, and each start used it.

**Cause.** `--fetch` asked only whether the file was revoked just then.

**Fix.** The folder records how many purges came before its file. `--fetch` deletes a file that is older than the last purge, and fetches the new one if there is one. It no longer downloads a piece in order to ask.

**Cost.** One small file in the folder, only for a cache that was ever purged.

**Test.** `faults/aot/purged-aot-cache-stays-in-use`, which failed without the fix.
