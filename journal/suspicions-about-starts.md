# Suspicions about starts

Model testers left these leads on the launcher, AOT caches and the chart at 5a990681, with no script. Another model judged each. Leads that had become cases before are left out.

## Shown and fixed

| Lead | Case |
| --- | --- |
| A `#!` line's options go unread | [options-of-a-script-go-unread](bugs/options-of-a-script-go-unread.md) |
| `LD_BIND_NOW`, and a preloaded profiler's timer | [preload-kills-unusual-programs](bugs/preload-kills-unusual-programs.md) |
| A warning under `-XX:UseSSE=2` | [seeder-with-old-sse-gets-a-warning](bugs/seeder-with-old-sse-gets-a-warning.md) |
| A key with tabs counts for no service | [copied-agent-does-not-tell-await](bugs/copied-agent-does-not-tell-await.md) |
| An outer group's memory limit is missed | [outer-memory-limit-is-missed](bugs/outer-memory-limit-is-missed.md) |
| A quick regrowth adds no members | [quick-regrowth-adds-no-members](bugs/quick-regrowth-adds-no-members.md) |
| A `#!` file's process loses its name | [preload-renames-a-scripts-process](bugs/preload-renames-a-scripts-process.md) |
| Zombies under a first process that never waits | [silent-nodes-let-zombies-pile-up](bugs/silent-nodes-let-zombies-pile-up.md) |

## Run once, and not fixed

| Lead | Result |
| --- | --- |
| `--aot` beside the flight recorder or JMX | The JVM writes three lines to standard error about the added module. It still uses the cache, and the answer is right. |
| A helper's arguments under `ulimit -f 0` | They do not arrive. With another `-Xmx` than the cache's, the start does without the cache, and wrongly blames the layout. The answer is right. |
| The agent's threads count against a limit | **True.** It is [an open case](bugs/agents-threads-count-against-a-limit.md). |
| `mlockall` makes doubled stacks resident | True. With 100 threads, an instance had 551 MiB resident and plain `java` 390. The manual says so. |
| A fetch is given seven addresses for three members | It held in six of six runs, with nothing listening at the other four. |
| Eight to ten descriptors | A short program answered rightly with each. |
| The order of `lib/*` counts for an AOT cache | No bug. The JVM itself refuses an archive whose jars are in another order. Sorting them would change which of two classes with one name the service gets. |

## Judged by reading

| Lead | Verdict |
| --- | --- |
| A wrapper that redirects standard input loses a helper's arguments | Closed: those helpers now run on the JDK's own `java`. No case covers it. |
| `--aot` beside OpenTelemetry's extensions | Closed earlier: `note_setting_of_agent` refuses them. |
| One seeder's failed dump deletes another's recipe | Closed: a seeder removes other drafts only once there is a cache. No case covers it. |
| A module's jar that is swapped during the launch keeps its old descriptor | Plain `java` can do the same, since it reads the descriptor first and opens the jar again for classes. |
| A waiting `--fetch` takes 18 s and not 15 | True of those that wait for a holder of the lock that is no fetch. The start then goes on. |
| A list of classes grows without a bound | True for an instance that may seed, has no fitting cache, and keeps making classes. It costs disk. |
| An annotated pod on an Arm host waits for an init container that cannot run | True, since the image is for x86-64 and a policy runs before the host is chosen. No Arm host was at hand. The known issues say so. |
| A plain probe counts as a plain start | True. No service is harmed, but the alert may stay on. |
| `helm --wait` passes with no node up | True of any StatefulSet that is updated by deleting its pods. No page promises otherwise. |

## Not judged

Each may fail a start or an upgrade.

- The added heap may not fit an exact pool of huge pages. Trying that would change the whole machine's pool.
- A first install that never forms may refuse an upgrade to fewer nodes.
