# What is missing

[The known issues](../docs/known-issues.md) list the open bugs, and [the figures](../docs/figures.md) say which goals are met. This is the rest, for whoever goes on.

**More bugs.** Every group of model testers has found new ones, and most fixes of the kill switch brought one. The last three testers found none in shared code and no lost save. They found four in `revoke` and five around AOT caches, so look there first.

**The kill switch** infers an instance's end from how its connection closed, and each node keeps its list in memory. Most of its open bugs have that one cause. [Storing the list](bugs/revoke-forgets-a-silent-instance-at-a-restart.md) made ordinary revokes fail. Nobody has tried a lease, by which an instance drops its code unless a majority renews it. That would end the guessing, but a long outage would then make a fleet cold.

**AOT caches** may not be worth their bugs. They change what reflection lists, and of the three samples that were timed only shop [still clearly gains](cost-of-the-fixes.md#all-six-samples-at-bd6ffca1). Three fixes are known and not built:

- A start could [refuse a fetched file](bugs/unanswered-start-uses-a-revoked-cache.md) that no node confirms.
- A retire could [remove the file](bugs/retired-cache-of-a-leaked-key-stays-in-use.md), as a purge does.
- The agent could [tell its own discards from redefinitions](bugs/aot-gives-no-lambdas-beside-the-agent.md), and get the file's lambdas back.

**The agent** lives inside the service's JVM. Its threads, its classes and its memory can all be noticed there.

**Expiry** keeps one more release for each retired build whose code no node knows, and that count [never falls](bugs/replaced-nodes-forget-retired-releases.md). A cache with a long history from 5a990681 frees little until it is told to ignore that.

**The 2 s** hold only while nodes and clients have CPU time to spare. [The records](independent-check.md) on saturated cores missed them. A company's load has not run with 40,000 followers, nor a change of members under thousands.

**Steady speed** is 99%, and the goal is 110%. [The bug fixes](cost-of-the-fixes.md) cost about two points, and no single fix was timed alone.

- Parcels in Tomcat runs at 96%, and nobody has looked for the cause. Woven methods, proxies' methods and running loops [get no entries](generated-code.md).
- Floating-point loops with vectors start cold, and so does code for buffers in a service that maps a file. Neither has been timed.
- [Little is left in folding](what-folding-is-left.md), and [the order of compiles](callees-first.md) gave no speed. Merged profiles and a choice among variants by their speed are untried.

**The start and the rollout.** The agent costs [about four times its floor](a-cheap-agent.md). The earliest starts of a first release [stay slow](slow-starts-of-a-rollout.md), and nothing bounds a seeder's latency. No rollout of 800 instances has run since the bug fixes.

**Other JVMs.** [JDK 21](porting-to-jdk-21.md) seeds and installs, but is switched off. [ZGC](zgc.md) has not been timed since its last fix. The whole suite has run on Temurin alone.

**The deploy.** The chart has run on real kubelets only within one machine, and no Grafana has loaded the dashboard. Few of the alerts have fired in a real Prometheus. The manual has no steps for going back to 5a990681, though a tester's rollback worked.

**Tests.**

- Some known issues have no case.
- The fuzzer has not run 2,000 seeds on today's code. [Its page](hotspot-fuzzing.md) has the count.
- Some cases of the store and of `revoke` have had fewer than ten runs, and [the reviews](reviews) name the tests that became less strict.
- With a thousand jobs, [a rare race](unsteady-tests.md) often fails a whole run. The last two such failures were bugs of the product.
- `unreported-allocation-skips-the-exit` passes without its fix.

**Leads.** The files `suspicions-about-*.md` list what was read and not tried. Two more come from the last record's tester, by reading: `LateRevocations.passOver` may revive a lifted revocation from an old disk, and a paused `--lift` may undo a revoke that came meanwhile.

**Proof.** [The review](hotspot-review.md#unproven) lists what is unproven on the stock JVM. Intel processors have run only under emulation.
