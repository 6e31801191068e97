# Removed member takes its uses along

**Showed as.** After a failed member is removed, retire drops builds that only that member may have seen in use.

A model wrote this second case for [another bug](last-use-is-lost.md), whose file has the cause and the fix. It failed without that fix.

**Cost.** After a removal, nothing expires for as long as the policy's time, unless the operator gives `--ignore-lost-uses`.

**Test.** `faults/cluster/removed-member-takes-its-uses-along`.
