# What is missing

[The known issues](../README.md#known-issues) list the open bugs, and [the figures](../docs/figures.md) say which goals are met. This is the rest, for whoever goes on.

**More bugs.** Every group of model testers has found new ones, and so has each large rollout. Most of the latest changes had [one reviewer](reviews), who often only read them. The agent still lives inside the service's JVM, and loads some of the JDK's classes there.

**Steady speed** is 99%, and the goal is 110%.

- Quotes beside OpenTelemetry and parcels in Tomcat run at 92 to 96%, and nobody has looked for the cause. Start there. Woven methods, proxies' methods and running loops [get no entries](generated-code.md).
- [Little is left in folding](what-folding-is-left.md), and [the order of compiles](callees-first.md) gave no speed. Merged profiles and a choice among variants by their speed are untried.
- [Hand-overs](handing-over.md) mended most kernels, but their effect on the services has not been timed alone. They may cost routes its gain.
- One thread that native code attaches costs an instance all code with large frames. That has not been timed.

**The start.** The agent costs [about four times its floor](a-cheap-agent.md), which shows most in [a small service](a-small-services-start.md). Fetching an AOT cache takes about as long as the cache saves, and each pod fetches its own.

**The rollout.** The earliest starts of a first release [stay slow](slow-starts-of-a-rollout.md); a patch for that waits for its timing. An instance prefers the newest variant, even if it is another cohort's. A partition of 30 s brings seeders that are not needed.
Nothing bounds a seeder's latency. [A next release](inheriting-profiles.md) takes over half of the first's time to seed, and today's heirs have been timed only on payments and in short chains.

**The cache.** Followers that lose their node can [miss the 2 s](late-feeds.md) under a company's load. That load has not run with 40,000 followers, nor a herd through relays on more than one machine.
[The last two records](independent-check.md) lost nothing, but both failed: one node did not exit after a failed write, and another exited needlessly. Changes of members have not been timed on a large store.

**Other JVMs.** [JDK 21](porting-to-jdk-21.md) seeds and installs, but is switched off. It lacks 650 of the fuzzer's 2,000 seeds, fails one case, and has not run all areas of the tests.
[ZGC](zgc.md) is on, but has not been timed since its last fix, and its 2,000 seeds were spread over three builds. The whole suite has run on Temurin alone. A JVM in which a large hooked function is itself inlined is still refused.

**The deploy.** No Grafana has loaded the dashboard, and no real kubelet has run the chart's pods, so the route to a host's own relay is untried. Plain instances are counted as starts, by a request that needs no key. No test covers a start that is counted for wrong options.

**The manual** is in whole sentences now, but has 37,000 words, of which the guide has 5,700.

**The small runtime** starts [slower](linking.md) than at ad5bf258 unless its build is prepared, by an eighth to a fifth, since it checks classes where `java` does.

**Tests.** Some of the cases' programs are near copies. Some integration tests [fail if a node is held up](unsteady-tests.md). `seeder/seeder-works-on-after-its-exit` still depends on the clock.

**Proof.** [The review](hotspot-review.md#unproven) lists what is unproven on the stock JVM. Intel processors have run only under emulation.
