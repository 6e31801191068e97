# `revoke` counted nobody under one name

**Found by** a model tester.

**How it showed.** With one name for all nodes it printed "0 of 0 instances" and exited with 1. No release had this.

**Cause.** It looked for the nodes by the given name, but the survey lists each host.

**Fix.** The roll finds them as the census does.

**Cost.** None is known. It was not timed.

**Test.** `faults/client/revoke-counts-nobody-under-one-name`.
