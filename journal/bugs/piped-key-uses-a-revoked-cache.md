# piped-key-uses-a-revoked-cache (open)

**Found by** a model.

**Shows as.** A start that reads a service's key from a pipe uses a revoked AOT cache, although the node answers.

Class: P

Takes: unusual use: a service's key that comes through a pipe, as docs/keys.md allows

Promise: docs/aot.md, a start asks the nodes before it uses a fetched file, and deletes one that is revoked.

Shows: `revoke` exits with 0, the node answers at once, and the start loads its classes from the revoked file.

Cause: the launcher reads no pipe, so `service_of` gives no name. It then asks about the file of that name outside every service, and the node calls that usable.

**Fix.** None yet.

**Test.** `faults/aot/piped-key-uses-a-revoked-cache`, which is expected to fail.
