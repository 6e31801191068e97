# A receiver that was known to lack its interface crashed C2

**Found by** a model, in a run under `checks.stall`.

**Showed as.** A seeder died of SIGSEGV in `Parse::do_call`.

**Cause.** [Our check of a call's receiver](to-string-through-a-lost-interface.md) let C2 go on after a cast that it knew to fail.

**Fix.** C2 stops on that path.

**Cost.** Not timed.

**Test.** `faults/claims/known-receiver-without-the-interface-crashes-c2`.
