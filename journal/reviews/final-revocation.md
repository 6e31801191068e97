# The final revocation

By a model that wrote none of it. All runs shared four cores of an overloaded machine, so no timing was judged.

## Found

- [A restarted instance hid a frozen one](../bugs/restarted-instance-hides-a-frozen-one.md) from `--expect`. Fixed.
- [cd585b2e's `--lift` undoes a revocation](../bugs/revoke-passes-after-an-old-lift.md) on old nodes while they are a majority, until they are upgraded. A later `revoke` passed beside such a node, and now fails.
- The steps after a lost majority trusted a `revoke` that had exited with 0, which now means only a majority.
- No test opened a cluster's folders of 5a990681 or cd585b2e, or checked the count of purges that cd585b2e's clients need. Both have one now.

## Held, once each

- **Stores.** Each of the six releases filled three nodes, which were killed and started on today's code. Code, claims, counts, names and pins were the same: one entry of the small runtime each, and from d6c36f9 on 144 to 609 of C2's in a named, pinned build.
- **Revocations** lasted through an old purge, an old lift with two nodes upgraded, two members added and two removed, a wiped disk and a retire. A relay's followers got no code. A disk from before an old lift revoked nothing. One `revoke` of four during `members add` found no ready majority, and said so.

## The gap in the feed

An entry counts as skipped if a follower never got it, but got one of that epoch that was sent after its save. That needs no deadline.

| Record, 3 nodes | Entries owed to followers | Skipped |
| --- | --- | --- |
| cd585b2e with lifts; its proxy died after about 85 s | 52,770 | 183, all in the two builds that were lifted |
| Today's code, 25 kinds of fault | 423,060 | 0 |

After a lift a follower read the pack again, which has one to four variants of a routine. For 181 of the 183, the follower heard of a lift after the entry was sent. Nothing else sends a follower back to the pack.

## The record

`faults/lib/cluster` has rules for the six promises, the deadlines and the keys. It has none for `--expect`, for saved names or for the reserve of connections. Seed 14174 had 122,273 saves, 48 revocations and 121 retires, with no loss and no wrong answer. **It failed** on two things:

- Two fetches and many entries of the feed were late, the latest after 3.3 s.
- Two publishes were not saved within 30 s. A disk hung for 28 s just as a retire of their build was under way, and that retire failed. The manual allows the wait, and the rule C12/C13 does not. The rule is unchanged.

## Changed and deleted tests

Each of the 42 deleted cases needs a lift, a purge, a guess at an instance's end, or a client of revision 0. Two bugs have lost their case and may still show:

- `old-disk-revives-a-lifted-revocation`, on a disk of cd585b2e. It makes a build cold, and no answer wrong.
- `finished-seeders-exit-leaves-a-purged-build-unseeded`, whose fix no other case was seen to test.

The changed cases are as strict, but for two. In `revoke-passes-when-it-loses-the-nodes` and the frozen part of `revoke-by-name-misses-a-silent-or-refilled-twin`, `--expect 1` now fails for the frozen instance alone.

## Not checked

Heirs, controls, running downloads and open votes were only read. So was the `revoke NAME` that fails while any retired build of the service runs, which the runbook states.
