# Removed member takes its uses along

**Showed as.** After a failed member is removed, retire drops builds that only that member may have seen in use.

A model wrote this second case for [another bug](last-use-is-lost.md), whose file has the cause, the fix and its cost. It failed without that fix.

**Test.** `faults/cluster/removed-member-takes-its-uses-along`.
