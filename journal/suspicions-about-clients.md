# Suspicions about clients, relays, embedding and the small runtime

Model testers and reviewers listed these, mostly by reading. Another model gave the verdicts. A name with a slash is a case in `faults/`.

## Shown and fixed

| Suspicion | Case |
| --- | --- |
| A guest runs out of memory at a point that depends on the cache | `small/installed-code-takes-the-guests-heap`. It also crashed the instance. A build that takes most of the host's heap [is left](bugs/installed-code-takes-the-guests-heap.md). |
| `serve` drops a reader of 8 kB/s | `small/very-slow-reader-is-cut-off` |
| An audit answers a `save` even after a retire | `client/save-passes-on-an-earlier-answer` |
| A thin relay holds code back | `client/thin-relay-holds-code-back`. One that lies looks the same to an instance, and was not run. |
| A `KeyedCache` counts as warm after a purge | `client/keyed-cache-stays-warm-after-a-purge` |
| A guest constructs `Math`, and reflection has other messages | `small/guest-reflects-differently` |

## Run, and no bug or not fixed

These used three real nodes and `KeyedCache` programs, but for the last two.

| Suspicion | Result |
| --- | --- |
| Entries arrive through a relay after a purge | It held three times. The relay had the pack, and the next start got no entry. |
| A node's death within a purge brings code back | It held twice. Once the command failed and named the node, the build stayed revoked, and a second run finished it. |
| A relay believes another cluster's members | It held. With a node of another cluster and key in its list, the relay served two whole packs. |
| A relay fails under IPv6 | It held for a relay that listens on `::1`. The nodes had IPv4. |
| After a redeploy under new names, a client is 16 s late | It held once. After an outage of 35 s, a new entry came 0.6 s after its save. |
| After a purge, a `KeyedCache` relies on purged entries | Its `save` fails and names the retire, three times in three. That is no false success. |
| `Double.toString(0) == "0.0"` and the like differ in a guest | True, with and without a cache. Java does not specify these, and docs/small-runtime.md lists them. |
| Killed benchmark runs logged a wrong last answer | The lab can cause that. A `wrk` that was ended with the lab's script left its last line cut, three times in three, and `WrkLoad` takes such a line for an answer. The old logs were not read. |

## Already an enforced case

| Suspicion | Case |
| --- | --- |
| A relay whose name does not resolve is shunned in silence | `client/unknown-relay-name-says-nothing` |
| A relay keeps a damaged segment | `client/relay-keeps-a-damaged-segment` |
| `close` takes time by the number of publishes | `client/close-is-late-with-many-publishes` |
| A spool follows a purge | `client/spooled-publishes-follow-a-purge` |
| Stale addresses stop reads and saves | `client/stale-addresses-stop-reads-and-saves` |
| Another cluster at one address of seven says "saved" | `client/one-address-of-seven-passes-for-the-cache` |

## Judged by reading only

| Suspicion | Verdict |
| --- | --- |
| A segment's entries are lost if the receiver runs out of heap | True if that happens before `sharing.Inbox` has them, which marks what it drops. Those routines are compiled locally, and the cache keeps their entries. |
| Local code that is lost `FOR_GOOD` returns if a twin publishes the same bytes | True, once. It is another candidate, whose claims are checked, and a second loss bans it. |
| A stack overflow miscounts the outbox | Possible, by one publish each time. The publish is still sent, and the limit of 65,536 still holds. |
| A relay probes removed members for good | No longer: `Supplies.noteMembers` forgets them. |
| `serve` drains for 2 s, where the manual says 2.5 | Both exist. It waits 2 s for clients, and 2.5 s for a request that the guest is running. |
| A rough census stands if the host has no room for an exact one | Still so. It takes a nearly full host and millions of small values. |

## Not reached

A real name server, HAProxy or Envoy, and the second that a silent search domain costs each connection.
