# `revoke` missed a draining seeder's AOT cache

**Found by** a model.

**Showed as.** While a seeder ran its shutdown hooks, `revoke` of its AOT cache said "0 of 0 instances" and exited with 0. The file stayed in its folder.

**Cause.** A seeder's exit begins beside the service's hooks, and it closed the `AotWatch` at once.

**Fix.** A seeder closes it in `LastHook`, after the service's hooks.

**Cost.** If the JDK's last slot for hooks is taken, the watch stays open until the process ends.

**Test.** `faults/aot/revoke-misses-a-draining-seeders-aot-cache`, which failed without the fix. Its service now drains for as long as the case needs, in place of a minute.
