# `retire` dropped another cluster's build

**Found by** a model tester, at 5a990681.

**Showed as.** One of three given addresses had gone to a second cluster, which answered sooner. The command retired there, and exited with 0.

**Cause.** The inquiry ended once any cluster had a majority.

**Fix.** Whatever drops data first hears every given address, and refuses if two clusters answer or most addresses are silent. The case's control used to retire through the mixed list. It now names one cluster, and the mixed list must be refused with and without the delay. See [one owner for the members](../one-owner-for-the-members.md).

**Cost.** Such a command waits out an address that hangs, and refuses a list that is mostly dead.

**Test.** `faults/client/retire-drops-another-clusters-build`.
