# Idle connections stopped a node

**Found by:** a model tester, at e0f0cbc.

**Showed as:** Under a limit of 1,024 open files, 957 connections that sent nothing made the store fail with "Too many open files".

**Cause:** The server allowed 50,000 connections whatever the limit. The store's tables and the packs' files took no notice of it either.

**Fix:** `Descriptors` divides the limit between the three. `Admission` counts connections as they are accepted, and near the bound closes the oldest
that has shown no key, so tools, instances and peers still get in.

**Cost:** Under a low limit a node takes about half as many connections as it has files. Under 384 it refuses to start.

**Test:** `faults/cluster/idle-connections-stop-a-node`, which now also needs the `retire` to get through.
