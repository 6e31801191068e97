# A revoked AOT cache stayed in use

**Found by** a model tester.

**Showed as.** After `revoke` of the file, `--fetch` and a start with the host's folder still loaded classes from it.

**Cause.** `--fetch` asked no node if the folder's file fitted.

**Fix.** If the key says that the cluster carries the file, `--fetch` asks, and deletes a revoked one. If the nodes are silent it keeps the file and says so. A start without `--fetch` still asks no node, since it must not wait for one.

**Cost.** Each such `--fetch` starts a small JVM and makes a request.

**Test.** `faults/aot/revoked-aot-cache-stays-in-use`.
