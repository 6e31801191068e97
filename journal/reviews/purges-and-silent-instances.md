# Review: purges and silent instances

A model that wrote none of this code wrote this, on a very busy machine. It covers 704860f6, 37829a0a, dfa820b8, 79a0fcda, b68c1c70, fa814fbd, c0c8c48f, 658e9d9f and fc4f6a02, and more briefly b88a5535 and ac0d2786.

## Finds

| Case | What goes wrong |
| --- | --- |
| `aot/revoke-misses-a-plain-start-from-an-aot-cache` | `revoke` exits with 0 while a plain JVM, or a seeder that a purge has stopped, runs from the file. |
| `client/old-seeder-saves-nothing-once-a-node-dies` | Only one node knows that an old client began after the purge. |
| `cluster/old-jvm-is-taken-for-a-keyed-cache` | After a retire, `revoke` fails for old JVMs that have dropped the code. |
| `client/pooling-proxy-fails-a-revoke-for-an-hour` | Instances that have ended count as frozen. |
| `client/rolled-back-node-fakes-a-purge` | An old node's missing count reads as 0, so its receipts look like a new purge. |

`CHANGELOG.md` still says that a pod fetches its AOT cache with an annotation. Since b68c1c70 the chart ignores that.

## What held

Each ran once.

- `revoke`, a lift and a purge with one address, with all nodes up or one dead or frozen. With a frozen one, `revoke` blames `--cache` and does not name it.
- `--accept-loss` on two of three nodes fakes no second purge.
- A `KeyedCache` that compiled the purged code does not send it again in `save`.
- A purge ends a revocation that was saved during a retire which was called off.
- With instances that live for a few seconds, five of six revokes passed. The other met an instance that ended during the command, which is a known cost.

## Changed tests

These were read, not run.

| Test | Verdict |
| --- | --- |
| `cluster/helm-chart-rolls-out` | Less strict. The chart's AOT fetch is gone, and so is its check. But a search finds no other test of `prepare --fetch` through a relay, which is still offered. The pod now need only receive entries. |
| `client/spooled-code-follows-a-purge`, deleted for its twin | A little less strict: the twin has a control, but does not demand that `save` names the purge. |
| `cluster/bad-code-stays-in-running-instances` | Stricter: one run must count all, and another must wait for a frozen instance. |
| `cluster/open-retire-blocks-a-revoke` | Stricter: it demands status 1, and 0 once the node is back. |
| `cluster/half-counted-retire-blocks-a-revoke` | Stricter: the lift must work by name. |
| `client/revoke-misses-instances-behind-a-proxy`, `client/save-brings-purged-code-back` | Stricter: no client gets around its proxy. |
| `cluster/unready-nodes-miss-a-use` | Stricter, for the same reason, and it checks that. |
| `client/revoke-forgets-a-silent-instance` | As strict. Its guard now waits for the socket to close. |
| `aot/aot-misses-other-changes-by-main` | As strict in its outputs. For a module path its guard asks only for the JDK's classes, since the file holds no others. |
| `used_cache_for_the_jdk` in `lib/launcher/aot.sh` | A little less strict: it lets a JVM give the file up after the start. The case above needs that, but the two other callers could now pass without the file. |
| `DecoderFuzzTest` | As strict. It got no sample of an `Acknowledged` with a purge's age. |
| `MusterTest`, `RevokingTest` | As strict: a line was wrapped, and a test added. |

## Leads

- Instances of 5a990681 follow no AOT cache, so by reading its `revoke` passes while they run from it.
- `LateRevocations.passOver` keeps no name, so a lift by name may fail once both voters are replaced.
- A node whose clock steps forward dates a purge too early, and the earliest date counts.
- A `KeyedCache` that once took a value counts as warm after a purge has taken all away.
- Admission of connections and the chart were only read.
