# An open retire blocked a revocation

**Found by** a model tester.

**How it showed.** After a member died during a `retire`, the other two served the code but refused to revoke it.

**Cause.** A node that has voted acknowledged no entry of the build, and a revocation is an entry.

**Fix.** A voter takes a revocation, and copies it into the next epoch if the retire goes through. A `pin` still fails, because the missing member may have dropped the build already.

**Cost.** None is known. It was not timed.

**Test.** `faults/cluster/open-retire-blocks-a-revoke`, and `VotesTest`. The case no longer expects the status 0, since a dead member cannot count its instances.
