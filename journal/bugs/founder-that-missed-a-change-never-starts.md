# A founder that missed several changes did not start

**Found by** a model tester, at 5a990681.

**Showed as.** With the true list in `--peers`, it refused its own folder.

**Cause.** The list had to share two names with the founders.

**Fix.** Its own name is enough, as for any later member, unless one of the lists is of a lone node. See [a change is tried first](../a-change-is-tried-first.md).

**Cost.** A founder's folder under the same name in another cluster now starts, and stays unready.

**Test.** `faults/cluster/founder-that-missed-a-change-never-starts`.
