# Newcomers and admission

A model that had not written them read fa5ca047..2956bd64, and tried them on real processes, beside 5a990681.

## What broke

| Case | Since |
| --- | --- |
| `client/revoke-gives-up-on-far-members`: a new client's first inquiry counts as narrow, so nothing waits for a majority. | ac19829f |
| `cluster/idle-connections-keep-out-a-burst`: 16 spare places are too few for a batch of accepts. | ac19829f |
| `client/quick-replacement-strands-idle-clients`: an idle client can miss a whole change of members. | Also in 5a990681 |

## What held

- With one address and answers 150 ms late, a seeder, `status`, `members`, `pin`, `unpin`, `revoke` and `retire` worked. So did `await` at 300 ms.
- Clients of a lone node, with and without a proxy, saved and read before and after its restart.
- A node met 61,000 connections in 8 s, saved a publish meanwhile, and leaked no places.
- `serve` gave whole answers at 15 kB/s and more, also pipelined ones. It kept a client that read nothing for 13 s, and dropped one at 16 s. It also drops steady readers of 8 kB/s on loopback, probably because TCP shows their progress only in large steps. The manual's "takes nothing for 10 s" does not say that.
- `--while` in the small runtime told success from failure for eleven commands, among them `exec`, a job left in the background, a syntax error, and signals to the shell and the seeder.

The shared lookup was only read. A lone node that is deployed anew as three was not tried to the end.

## Changed tests

| Test | Verdict |
| --- | --- |
| `FollowTest`, hanging lookups | Stricter: the old assertions, and a new test. |
| `FollowTest`, slow receiver | A little looser. It allows a second connection without checking what that asks. It still allows only one request for the pack, which is its point. |
| `BearingsTest` | No assertion is eased, and two tests are new. Its narrow inquiry always passes `isLate`, so the first 100 ms are not covered, nor is `Directory`'s wait. |
| `long-loop-holds-up-collection` | As strict for a loop without a safepoint, which cannot let six collections into a lap. It no longer bounds one pause at a second. As before, it does not fail if no cached code ran. |
| `literal-outlives-its-plugin` | Stricter: the padding is gone. |
| `hung-table-stops-upkeep-unseen` | Stricter: 80 s in place of 120. |
| `lib/cluster/load.py` | Stricter: the clients have no cores of their own. |
| `checks/` | Stricter: an open case that cannot run fails, unless it is in `unsteady.txt`. JDK 21 has one more case. |

These verdicts come from reading.

## Clients that go around a fault

The cases and ITs were searched for proxies, and for clients that are given one node of several.

- `cluster/unready-nodes-miss-a-use` had lost its fault: the instance was seen following a healthy node. The members' names now turn it away, and the case cannot run if it gets a pack.
- `client/revoke-misses-instances-behind-a-proxy` and `client/save-brings-purged-code-back` left a way around once a call through a proxy failed. They now use `hidden_cluster`.
- All three pass. They were not run against their old bugs.
- The other proxies stand before one node, are the members' own names, hide those names, or are checked to have acted. The ITs' `BadCache` stands before one node.
- Left as it is: after `new_members`, `lib/cluster/rig.py` leads far clients that use a member's name over the near routes. That fault comes last unless faults are named by hand.
- Not checked: in `cluster/retire-drops-build-used-last`, the instance's reports may now note the use at every node.
