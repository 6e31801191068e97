# A start with a piped key used a revoked AOT cache

**Found by** a model.

**Showed as.** With a service's key in a pipe, a start loaded its classes from a revoked file, although the node answered at once.

**Cause.** The launcher took the service's name from the key, and it reads no pipe. It then asked about a file outside every service, which the node called usable.

**Fix.** Whoever fetches or publishes the file writes the service's name into the folder's key. The launcher asks with that name.

**Cost.** The folder's key has a new format, so a cache must be made or fetched again. A seeder's helper that has no key or no nodes now marks its file as local.

**Test.** `faults/aot/piped-key-uses-a-revoked-cache`, which failed without the fix.
