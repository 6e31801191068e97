# A seeder's exit had no deadline outside Java

**Found by** the model that fixed the hung exits.

**Showed as.** If the VM could no longer collect or halt while a seeder waited, the process stayed.

**Cause.** Each limit was kept by a thread of Java's.

**Fix.** A thread of which the JVM knows nothing ends the process with the service's status. [The design](../a-seeders-exit.md) has more.

**Cost.** A halt that takes over 60 s is cut short.

**Test.** `faults/seeder/stuck-vm-hangs-the-seeders-exit`.
