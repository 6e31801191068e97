# A corrected clock let purged code back

**Found by** a model tester.

**Showed as.** One node's clock was put forward after a purge. A client that had been cut off since before the purge then saved its bad code.

**Cause.** The node took the purge's age from the wall clock, so the purge seemed older than the code.

**Fix.** Ages come from the kernel's steady clock (`Odometer`), which a restarted node trusts if the boot's id is the same. An age can now only be too low.

**Cost.** The time between two boots, and up to ten minutes before it, does not count. If all nodes reboot, a client that started that soon after a purge and has had no answer yet drops what it had queued. Each node commits a note every ten minutes.

**Since then.** The case went together with lifts and purges; see [a final revocation](../final-revocation.md).
