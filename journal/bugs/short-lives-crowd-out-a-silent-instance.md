# Short lives crowded out a silent instance

**Found by** a model tester.

**Showed as.** After 33,000 clients of another service had ended, `revoke` no longer counted a cut-off instance, and exited with 0.

**Cause.** Lost and ended instances shared one list of 32,768, which dropped its oldest.

**Fix.** A lost one that leaves the list goes back among its own service's 100,000. If those are full, the roll says that it is not whole.

**Cost.** At over nine ends a second, a node may drop an instance's end while another still has it as lost. `revoke` then exits with 1 until the hour is over.

**Since then.** The case went together with the count of instances that have not confirmed; see [a final revocation](../final-revocation.md).
