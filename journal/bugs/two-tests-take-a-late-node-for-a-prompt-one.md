# Two tests took a late node for a prompt one

**Found by** the nodes' tests on a patched node that handles each publish 0.4 s late, as each of the three members in turn.

**Showed as.** Two failures in `PipelineTest`.

- `await_autoSeedBesideARunningBuildWithNoNameYet...` waited in vain for `has had no seeder`, in 4 of 11 runs. Its instance had booted before its own code was stored, so it went on saying that its build has no entries. `await` failed, as it should, but said `has no code yet`.
- `expire_rollbackAmongBuildsWithNoTraits...` saw no build expire, in 1 of 3 runs. By reading, the late node stamped a name after the others had stamped a later one. That build then may be the newest, and is rightly kept.

**Fix.** Both wait until every node has a save before they go on. The first starts its instance only then, and waits for its pack.

**Test.** With the late node, each passed 6 runs of 6. The first then still failed 1 run of 3 of its whole class, so the order was not all of its cause. The false words were the product's, and a node now tells a build by its polls' name only while it has no code. With both changes it passed 21 runs of 21.
