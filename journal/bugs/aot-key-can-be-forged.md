# A jar could be made to pass the AOT key

**Found by** a model tester.

**Showed as.** A jar with another class and 32 chosen bytes in its comment ran the old class.

**Cause.** The key's sum had 64 bits, and each of its steps could be undone.

**Fix.** All sums of the key, and the name in the cluster, are SHA-256. See [the AOT key](../aot-key.md).

**Cost.** A start with `--aot` hashes more slowly, and caches of earlier releases must be made again.

**Test.** `faults/aot/aot-key-can-be-forged`.
