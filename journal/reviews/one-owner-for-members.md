# Review: one owner for the members

A model wrote this. It read 7d6d3077, 213eeb4e and the tests of c66bf50d, and ran real processes beside those of 5a990681. It did not review fc974dd8 or b15c2560.

## Changed tests

These were read, not run.

| Test | Verdict |
| --- | --- |
| `PublishAttemptTest` | **Weaker.** The lone node's rule moved to `BearingsTest`. That a cluster of three does not count among seven addresses is gone, from the product too: it now says "saved" there. |
| `PipelineTest` | **Narrower.** Both warnings are now shown only with fixed addresses. It no longer checks that the command `status` prints "names only 1 of the 3 nodes". |
| `BadCacheIT`, `MinorityCacheIT`, `PublishTest` | As strict. Hidden names restore their premises. |
| `FollowTest` | As strict. The real 5a990681 also refuses a lone node beside a dead address. |
| `retire-drops-another-clusters-build` | Stricter. |
| `CourierTest`, `FlushTest`, `RelayLinkTest`, `SlowNodesTest` | As strict; only a constructor changed. |
| `FakeNode`, `Fixture` | As strict, but no fake now answers like an old node. |
| `SegmentTest` | Only an addition. |

## Finds

Each is a case in `faults/client`, and right on 5a990681.

- `rotating-name-reconnects-for-ever`
- `moved-name-is-followed-a-minute-late`
- `members-misses-a-names-ipv6-nodes`
- `repeated-balancer-saves-nothing`
- `dead-one-of-two-addresses-blocks-its-removal`

## Also tried

- An upgrade node by node, then adding, removing and adding again with dead and hung members, under an old and a new writer. None of 2,498 saves was lost.
- Old and new clients and tools with names, IP addresses and stale records, beside a dead or hung node. With a hung one, `status` and `pin` took 12 to 22 s where the old ones took about 8 s, in single runs on a busy machine. A start waits 3 s if one of two IP addresses hangs.
- Old and new relays with old and new clients. Clients sometimes left either under load.

## Lead

While six of seven nodes hung, a new client said "saved" on the word of another cluster at the seventh address. The entry still reached the cache, probably from the sockets' buffers. With killed nodes it should be lost; that was not run.
