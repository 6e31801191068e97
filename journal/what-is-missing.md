# What is missing

[The known issues](../docs/known-issues.md) list the open bugs, and [the figures](../docs/figures.md) say which goals are met. This is the rest, for whoever goes on.

**More bugs.** Every group of model testers has found new ones. Most of the latest changes had [one reviewer](reviews), who often only read them. The agent still lives inside the service's JVM, and loads
some of the JDK's classes there. The fuzzer has run only some hundred programs since the seeder began to profile first and to fold statics.

**Steady speed.**

- [Little is left in folding](what-folding-is-left.md): lifting every rule gains payments about 1.6 points. Netty's count of references is no longer folded, since a setting chooses its offset.
- [The order of compiles](a-seeder-under-traffic.md) seems to be worth several points. An order by the call graph, merged profiles and a choice among variants by their speed are untried.
- Nobody knows why one core is worse than two, or why 38 starts of the large rollout never held 90%.
- [The hand-over](handing-over.md) does not always find a small share, and is never taken back.
- Woven methods, proxies' methods and running loops [get no entries](generated-code.md). A patch for the JDK's proxies waits for its timing.
- One thread that native code attaches costs an instance all code with large frames. That has not been timed.

**The start.** The agent costs [about four times its floor](a-cheap-agent.md). All of the pack is inflated, and `prepare` does not hash the roots ahead. Fetching an AOT cache takes most of a second, and the Helm chart fetches none.
OpenTelemetry's agent [starts on shared code](before-another-agent.md) only if the command line names it.

**The rollout.** [Inherited profiles](inheriting-profiles.md) are switched off, because their code is slower for no known cause. So each release is seeded like the first, and no large rollout of a next release has run.
Nothing bounds a seeder's latency while it profiles. [The large run](rollout-that-seeds-itself.md#still-open) lists more. `lab faults record` could check the 2 s beside it.

**The cache.** The feeds of builds that are being seeded miss their 2 s under [a company's load](a-companys-load.md), for no known cause. An instance does not return to [a relay](relays-and-near-nodes.md) that has paused, so a herd can still fill the links.
No run of [the stricter record](independent-check.md) has had all of its faults, and its author had changed the relay and the feed. Changes of members have not been timed on a large store.

**Other JVMs.** [ZGC](zgc.md) is unfinished and switched off. JDK 21 has only [a plan](porting-to-jdk-21.md). The whole suite has run on Temurin alone; on other builds of JDK 25, `./check` runs the cases of the hooks.
A JVM in which a hooked function is itself inlined is still refused.

**The deploy.** Instances that run as plain `java` are not counted, and no Grafana has loaded the dashboard. The Helm chart has no relays, and no real kubelet has run its pods. The images and the systemd unit have run only as commands in namespaces.

**The small runtime** starts [slower](linking.md) than at ad5bf258 unless its build is prepared, by an eighth to a fifth, since it checks classes where `java` does.

**Tests.** Several near copies remain among the cases' programs, and two cases each have a stand-in for the kubelet. Some integration tests [fail if a node is held up](unsteady-tests.md).

**Proof.** [The review](hotspot-review.md#unproven) lists what is unproven on the stock JVM. Intel processors have run only under emulation.
