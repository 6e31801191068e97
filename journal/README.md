# The journal

One file for each design decision: the problem, the options that were tried, and what failed. Figures and commands are those of the commits that a file
names, and [the manual](../README.md#docs) describes today's product. The files that are marked *Graal* tell of the stock JVM's first design, which d6c36f9 has.

## The stock JVM

- [A seeder's exit](a-seeders-exit.md)
- [The AOT key](aot-key.md)
- [`prepare --aot` in Java](prepare-in-java.md)
- [Which hooks put C2 into a state that HotSpot never does?](hooks-on-c2.md)
- [Sharing C2's own code](c2-code.md)
- [Reviews of the stock JVM's sharing](hotspot-review.md)
- [Why C2's own code was still slower](c2-steady-speed.md)
- [Taking a start down towards its floor](down-to-the-floor.md)
- [What is missing](what-is-missing.md), and [leads](leads.md)
- [Machine code for the stock JVM: who compiles, and how things are named](hotspot-design.md) (*Graal*)
- [Shared code is slower than C2's](hotspot-steady-speed.md) (*Graal*)
- [Fuzzing the stock JVM's runtime](hotspot-fuzzing.md)
- [Showing that each safeguard of machine code is needed](testing-safeguards.md)
- [What a service can tell](what-a-service-can-tell.md)
- [Telling secrets from constants on the stock JVM](secrets-on-the-stock-jvm.md)
- [Starting the agent](starting-the-agent.md)
- [Starting the agent without `java.instrument`](starting-without-a-module.md)
- [A client that the service cannot see](unseen-client.md)
- [A pack that the service's heap does not notice](off-the-heap.md)
- [Counting warm instances](counting-warm-instances.md)
- [A build is what its roots hold](roots.md)
- [Provisos](provisos.md)
- [`await` passes on evidence](evidence-for-await.md)
- [Keeping recursions within the stack](stack-depth.md)
- [Folding only what a clean JVM holds](clean-values.md)
- [The agent's heap comes on top of the service's](agents-heap-on-top.md)
- [The classes and names that the agent brings](agents-classes-and-names.md)
- [A compiled launcher](compiled-launcher.md)
- [What the redesigns after ad5bf258 cost](cost-of-the-redesigns.md)
- [What the fixes after e0f0cbc cost](cost-of-earlier-fixes.md)
- [What the fixes after 5a990681 cost](cost-of-the-fixes.md)
- [The seeder profiles before it compiles](profile-first.md)
- [Folding statics again](folding-statics.md)
- [Exceptions with their frames, at C2's speed](faults-and-intrinsics.md)
- [Code for what each JVM still compiles itself](generated-code.md)
- [Why a warm instance took more memory with G1](resident-memory.md)
- [The receiver's loss was mostly the machine's](the-receivers-loss.md)
- [Handing the worst code to an instance's own C2](handing-over.md)
- [What the agent costs a start](a-cheap-agent.md)
- [An AOT cache from a list of classes](aot-cache-from-a-list.md)
- [Choosing seeders](choosing-seeders.md)
- [Revoking a build's code](revoking.md)
- [Starting ahead of OpenTelemetry's agent](before-another-agent.md)
- [Entries that wait through the boot](boot-variants.md)
- [Describing a JDK](describing-a-jdk.md)
- [Handles and offsets that no setting can choose](fixed-handles.md)
- [The order of a pack](pack-order.md)
- [Porting to JDK 21, and beyond](porting-to-jdk-21.md)
- [The right of way for installs](right-of-way.md)
- [Fifteen variants of a start, side by side](shortening-a-start.md)
- [What is left to gain by folding](what-folding-is-left.md)
- [ZGC](zgc.md)
- [A seeder under traffic, and the order of its compiles](a-seeder-under-traffic.md)
- [The next release starts from this one's profiles](inheriting-profiles.md)
- [The start of a small service](a-small-services-start.md)
- [After the wait, callees are compiled before their callers](callees-first.md)
- [Seeing a compiled store into a static](compiled-stores.md)
- [Why some starts of a rollout stayed slow](slow-starts-of-a-rollout.md)
- [Traps that never drop their code](traps-that-stay.md)
- [One way in](one-way-in.md)
- [A release's name is part of its build](names.md)
- [Kinds of processor](kinds-of-processor.md)
- [A seeder's memory](a-seeders-memory.md)
- [JDK 21 by default](jdk-21-by-default.md)
- [One plan for the seeder, and an heir's time](one-plan.md)
- [Where a seeder's time goes](a-seeders-time.md)
- [Why a seeder that was stopped early gave a bad start](a-stopped-seeder.md)
- [Starts that meet a half-made pack](half-made-packs.md)
- [Real callers first](real-callers.md)
- [A quicker heir](a-quicker-heir.md)
- [Sharing the hot list](sharing-the-hot-list.md)
- [What is left of a warm start](a-warm-starts-remainder.md)
- [Vouching for a service's libraries](vouching-for-libraries.md)
- [The annotation and an image's `LD_PRELOAD`](the-images-preload.md)
- [When a chosen seeder is done](when-a-seeder-is-done.md)
- [What an early start loses beyond plain `java`](an-early-start.md)
- [Receivers by calling context](receivers-by-context.md)
- [Steady speed with receivers by context](steady-speed-with-contexts.md)
- [The figures of 0.7 for single starts](figures-of-0.7.md)
- [Warm starts after the work on seeders](warm-starts-after-the-seeders-work.md)
- [Figures after dividing the work](figures-after-dividing-the-work.md)
- [Woven methods](woven-methods.md)
- [Repairing a slow build](repairing-a-slow-build.md), and [why that is gone](no-automatic-repair.md)
- [Huge pages by default](huge-pages.md)
- [Shared code beside archives of classes](across-archives.md)
- [What is left of the agent's time in a start](what-is-left-of-the-agent.md)
- [Why code runs without its entry](why-code-runs-without-its-entry.md)
- [Facts that have no claim](unclaimed-facts.md)
- [What we change in the JVM, and who reads it](what-we-change.md)
- [One owner for memory](one-owner-for-memory.md)
- [Claiming only the classes that C2 has trusted](trusted-classes.md)

## Claims and sharing

- [A final revocation](final-revocation.md)
- [Accounting for revoked code](accounting-for-revoked-code.md)
- [The claim model and the ledger](claim-model.md)
- [How a routine's claims are cut into parts](claim-parts.md)
- [Waiting for initializers, or variants with barriers](barriers-or-waiting.md)
- [One state machine for an instance's side of the fleet](sharing-machine.md)
- [Dividing the work of an unseeded deploy](dividing-the-work.md)
- [Turns in a crowd, second design](turns-in-a-crowd.md)

## The client and the wire

- [Following a build as one state machine](following-as-a-machine.md)
- [One owner for the members](one-owner-for-the-members.md)
- [Fetching a pack on a cold JVM](boot-path.md)
- [Packs that begin alike at every node](packs-that-agree.md)
- [The form of packs and the feed](pack-format.md)
- [One catalog, with a budget](one-catalog.md)
- [Nodes that are slow in the middle of an answer](slow-nodes.md)
- [Looking up host names](host-names.md)
- [Keys for readers](keys-for-readers.md)
- [Where names, pins and the seeded share are kept](names-and-pins.md)
- [What a publish costs](cost-of-a-publish.md)
- [A key belongs to one service](service-keys.md)
- [The rest of a download](the-rest-of-a-download.md)

## The nodes

- [A change of members is tried before it is made](a-change-is-tried-first.md)
- [The order of a service's builds](order-of-builds.md)
- [Pages of a status](pages-of-a-status.md)
- [A leaderless store](leaderless-store.md)
- [Incarnations, old disks and slow links](incarnations.md)
- [The rules of replication](replication.md)
- [When every store is damaged](damaged-everywhere.md)
- [Serving packs and the feed](packs-and-feed.md)
- [Packs on disk](packs-on-disk.md)
- [Stored packs](stored-packs.md)
- [Pacing publishes](pacing-publishes.md)
- [Idle followers](idle-followers.md)
- [Herds on one machine](herds.md)
- [Checking the store before each acknowledgement](checking-the-store.md)
- [Mending a damaged table](mending-tables.md)
- [A file of values for each build](segments.md)
- [A pack needs a majority](packs-need-a-majority.md)
- [Memory with many followed builds](many-followed-builds.md)
- [Peers race a member's addresses](racing-addresses.md)
- [A company's load on five nodes](a-companys-load.md)
- [The cache at a company's size](the-cache-at-a-companys-size.md)
- [Relays and near nodes](relays-and-near-nodes.md)
- [Letting old builds expire](expiry.md)
- [A record for each build, and commands that go by release](a-record-for-each-build.md)
- [Uses that are lost with a disk](lost-uses.md)
- [Changing the members](changing-members.md)
- [What a rollout costs the nodes](what-a-rollout-costs-the-nodes.md)
- [A release, defined once](a-release-defined-once.md)
- [Overload](overload.md)
- [Why the feeds of 50 seeded builds were late](late-feeds.md)
- [One stored state of seeding](one-state-of-seeding.md)
- [Settling a retire without a member](runoffs.md)
- [The cache at its limits](the-cache-at-its-limits.md)

## The small runtime

- [Sharing code, or only profiles](code-or-profiles.md)
- [The form of cached code](form-of-cached-code.md)
- [Why the small runtime's claims are enough](soundness.md)
- [When to compile, and when to give up a bet](tiering.md)
- [A caught bad index](failing-checks.md)
- [Keeping outside values out of entries](secrets.md)
- [Linking classes that were compiled apart](linking.md)
- [The guest library](guest-library.md)
- [Running out of memory alike in every tier](full-heap.md)
- [The heap's first size](heap-size.md)
- [The host's JIT compilers](host-jit.md)
- [Reading and fingerprinting a build](fingerprint.md)
- [Reading a build once](prepared-builds.md)
- [The launcher and the class-data archive](launcher.md)
- [The HTTP server of `serve`](http-server.md)
- [A guest's heap is counted, not borrowed](guest-heap.md)

## Measuring and testing

- [Measuring a build's speed in its own fleet](measuring-a-fleet.md)
- [Timing a start from outside](timing-a-start.md)
- [Timing starts on the stock JVM](timing-the-stock-jvm.md)
- [The shape of Lanternpay](sample-services.md)
- [A thousand instances on separate machines](rollouts.md)
- [A herd of 800 stock JVMs](herd-of-stock-jvms.md)
- [A rollout of 800 stock JVMs that seeds itself](rollout-that-seeds-itself.md)
- [Where the time of a rollout goes](where-the-time-goes.md)
- [Judging a change](judging-a-change.md)
- [Differential fuzzing](differential-fuzzing.md)
- [Testing the promises under faults](fault-testing.md)
- [The independent check](independent-check.md)
- [Checks in under 20 minutes](faster-checks.md)
- [The chart on real kubelets](real-kubelets.md)
- [A sandbox for each job](a-sandbox-for-each-job.md)
- [Finding unsteady tests](unsteady-tests.md)
- [Whether the steady twins catch their bugs](steady-twins.md)
- [Why the product did not shrink](a-smaller-product.md)

## Suspicions

- [Suspected faults of builds and seeding](suspicions-about-builds.md)
- [Suspected false successes of commands](suspicions-about-commands.md)
- [Suspicions about clients, relays, embedding and the small runtime](suspicions-about-clients.md)
- [Suspicions about shared code and the agent](suspicions-about-shared-code.md)
- [Suspicions about starts](suspicions-about-starts.md)
- [Suspected losses, and what became of them](suspicions-about-the-store.md)

## Earlier figures

- [The first working version against later ones](baseline.md)
- [The figures of 0.6](figures-of-0.6.md)
- [Figures of earlier releases](figures-of-earlier-releases.md)
- [Earlier figures of one start](figures-of-one-start.md)
- [Earlier figures of rollouts on the small runtime](figures-of-rollouts.md)
- [Earlier figures of the nodes](figures-of-the-nodes.md)

## Bugs

[`bugs/`](bugs) has a file for each bug that was fixed or looked into. [Stricter claims](stricter-claims.md) and [stricter secrets](stricter-secrets.md) have what those fixes cost. Two pages have the cost of all fixes, [after e0f0cbc](cost-of-earlier-fixes.md) and [after 5a990681](cost-of-the-fixes.md).

[`reviews/`](reviews) has what a model that did not write a redesign tried against it, and its verdict on each changed fault test.

[`patches/`](patches) has the code of designs that lost.
