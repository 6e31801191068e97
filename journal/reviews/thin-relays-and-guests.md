# Review: thin relays, a client's connections, and guests

A model that wrote none of this code wrote this, at 39fce092 and shortly before it. The machine was so busy that no deadline could be judged. It covers df3a0498, 4e42da23, cb3a1cad, 084874b7 and 39fce092.

## Finds

- `client/paused-node-takes-frozen-instances-for-ended` is a hole in cb3a1cad.
- `client/early-exit-behind-a-proxy-fails-revoke` comes from cb3a1cad, and passes on 5f382f87.
- `client/revoked-code-runs-on-in-a-hook` and `keys/silent-key-pipe-blocks-the-exit` fail on 5f382f87 too.

## Changed tests

| Test | Verdict |
| --- | --- |
| `ServerTest`, `client/warm-keyed-cache-counts-as-cold` | Stricter. |
| `PaceTest`, `lib/start-delay`, `lib/fleet`, the moved `many-builds` | As strict: no old check changed. |
| `keys/rolling-upgrade-under-load` | As strict, and its load is steady again. |
| The record's refusals | Stricter. A refusal needs a revocation of that very build, and a whole fetch of revoked code is a breach. |
| The record's rule that a majority is enough | Looser, and rightly, for what a client refuses after a purge. But a purge that has failed excuses every later refusal in that build, and the refusal's reason is not checked. |
| The record's sessions | The bounds are the same, but the clients now get more of the cores, so a pass is easier. |
| The record's last revocation | It is now lifted. So the recount reads more, but meets no revoked build. |

These were read, not run. The checker still catches each of its doctored records.

## What held

- One and 20 clients got all 400 entries past a thin link to their relay, also when the relay or a node was killed, or a node was paused. So they did with nodes and a relay of 5a990681. The faults were not timed to fall within a shortcut.
- With the node's link at 200 Mbit/s, 8 and 24 clients stayed with their relay, and the node sent under two packs.
- Downloads were whole while a link was cut about twice a second, from both releases' nodes.
- After 200 clients were opened and closed behind a proxy, no thread or hook was left, and as many descriptors as on 5f382f87. The slowest `close` took 121 ms.
- `save` passed when polled with 0 to 5,000 ms, and from eight threads at once.
- A key from a pipe served `java`, `--seed`, `--auto-seed`, `run`, `doctor` and `status`. Over IPv6 an instance got code and was seen to end.
- `serve` kept 149 answers of 6 MB for readers that paused for over 10 s, and answered others meanwhile, in a heap of 128 MB too.
- A guest filled heaps of 80, 96 and 160 MB at the same row with and without a cache, and was about as fast afterwards.

## Leads

- `Class.forName` still has other messages than `java` for malformed names, such as `a..b`, `.a` and `[L;`.
- If the node's link has 50 Mbit/s, eight clients all leave their relay, and take 13 s where one takes 2 s. So they do on 5f382f87.
- With 24 clients, busy cores and 1 Gbit/s, the node sent 118 MB, against 77 MB on 5f382f87. That is one run of each.
- By the code, a `KeyedCache` behind a proxy says goodbye as the shutdown hooks begin, and goes on giving values.
- Not tried: the 200 ms of a start, a herd of hundreds, and the goodbye's hook at a limit on threads. The control of `deadlines/herd-stays-at-a-slow-node` was late twice, so 39fce092 is hardly tested.
