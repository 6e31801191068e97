# What is missing

[The known issues](../docs/known-issues.md) list the open bugs, and [the figures](../docs/figures.md) say which goals are met. This is the rest, for whoever goes on.

**More bugs.** Every group of model testers has found new ones. Most of the latest changes had [one reviewer](reviews), for about twenty minutes. The agent still lives inside the service's JVM, and loads
some of the JDK's classes there. The fuzzer has run only some hundred programs since the seeder began to profile first and to fold statics.

**Secrets.** Folding a helper's handle can show a setting's choice of a member. Trusting only the JDK's own makers would end most of that, and lose some libraries' handles; nobody has timed it.

**Steady speed.**

- Strings, boxes and enums are [not folded](folding-statics.md), since no tripwire sees every store into them. Code that is dense in them relies on [the hand-over](handing-over.md), and nothing checks that the local code is faster.
- Some kernels are fast or slow by their seeder, for no known cause.
- Woven methods, proxies' methods and running loops [get no entries](generated-code.md). That costs most beside OpenTelemetry.
- Merged profiles, and a choice among variants by their speed, are untried. Of boot variants only [the seeder's half](profile-first.md) was built.

**The start.** The agent costs [about four times its floor](a-cheap-agent.md). The pack is not in the order of first use, and all of it is inflated. `prepare` does not hash the roots ahead.
`--auto-seed` makes no [AOT cache](aot-cache-from-a-list.md), and the Helm chart fetches none.

**The rollout.** Profiles do not cross builds, so each release is seeded like the first. Nothing bounds a seeder's latency while it profiles. The demo does not seed itself.
[The large run](rollout-that-seeds-itself.md#still-open) lists more.

**The cache.** Members cannot change. The feed brings every variant to every follower, and was not shown to keep its 2 s under [a company's load](a-companys-load.md). No herd has been timed through [relays](relays-and-near-nodes.md).
[The record of requests](independent-check.md) has neither relays, expiry, the choice of seeders nor revocations.

**Other JVMs.** Only JDK 25 gets code, and not with ZGC. There is no `doctor`.

**The deploy.** There is no dashboard, and instances that run as plain `java` are not counted. The Helm chart has no relays, and no real kubelet has run its pods. The images and the systemd unit have run only as commands in namespaces.

**The small runtime** starts [slower](linking.md) than at ad5bf258 unless its build is prepared: by 9 to 14% for missing a class where `java` does, and by 4 to 7% more for checking whole classes.
Having the host verify every class would close most of its last open case, for 244 ms a start.

**Tests.** Cases share the programs that were exact copies, but several near copies remain, such as `Chain.java` in `faults/stack`. Two cases each have a stand-in for the kubelet.
Four cases on recursions [pass even if stacks are not doubled](reviews/chosen-handles-and-changed-tests.md), so others must guard that.

**Proof.** [The review](hotspot-review.md#unproven) lists what is unproven on the stock JVM. Intel processors have run only under emulation.
