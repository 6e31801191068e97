# `revoke` took a kernel's timeout for an instance's end

**Found by** a model tester.

**Showed as.** With `net.ipv4.tcp_retries2=5` on the nodes and an instance's link down, `revoke` said "0 of 0" and exited with 0.

**Cause.** A node took every `IOException` on a connection for a reset.

**Fix.** Only "Connection reset" and "Broken pipe" count. Java gives no error number.

**Cost.** If a node's C library translates its messages, a reset that a write meets is not recognized, and `revoke` counts that instance for an hour. A read's words are Java's own.

**Since then.** The case went together with the count of instances that have not confirmed; see [a final revocation](../final-revocation.md).
