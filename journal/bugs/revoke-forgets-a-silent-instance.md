# `revoke` forgot an instance that had long been silent

**Found by** a model, by reading.

**Showed as.** An instance was frozen for over two minutes. `revoke` printed "0 of 0" and exited with 0.

**Cause.** A node closes an idle connection after two minutes, and took that for the instance's end.

**Fix.** A process that ends closes its own connection. So a node now remembers for an hour who closed it. An instance whose last connection the node had to close is counted, and has not confirmed. `revoke` also prints how many it takes to have ended.

**Cost.** For an hour after a host has died, or a hung instance that its node had given up was killed, `revoke` of its build exits with 1 and says why. By reading, so it does after an instance's heap was full for over two minutes, since that comes back under a new id. A node keeps up to 32,768 records of ended instances.

**Since then.** The case went together with the count of instances that have not confirmed; see [a final revocation](../final-revocation.md).
