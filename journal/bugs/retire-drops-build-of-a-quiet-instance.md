# Retire dropped the build of a quiet instance

**Found by** a model tester.

**Showed as.** Right after a rollout, `retire --keep-last 1` kept the release that had stopped and dropped the one that ran. So did `--unused-for 10s`.

**Cause.** Only the arrival of a poll was a use, and a quiet follower's poll is held for 20 s.

**Fix.** Each second, and whenever a tool asks, a node notes a use for every follower that `status` would count.

**Cost.** A pass over the node's followers each second. While a quiet instance runs, nodes tell each other of its use that often, and may store it. Not measured.

**Test.** `faults/cluster/retire-drops-build-of-a-quiet-instance`.
