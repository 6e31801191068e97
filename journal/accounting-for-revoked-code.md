# Accounting for revoked code

[A final revocation](final-revocation.md) has since replaced the lifts, the purges and the count of silent instances.

**Problem.** Model testers found many ways in which [`revoke`](revoking.md) passed while the code ran on, or purged code came back. Most had one of two causes. The count took silence for absence, and a purge erased the only sign of the revocation.

## A count that outlasts a purge

| Option | Verdict |
| --- | --- |
| Take every new epoch for a purge | A plain `retire` would then make a running fleet cold. |
| The tool saves a note in the new epoch | It may die between the two steps, and the next retire drops the note. |
| Each node sees from its own notes whether a retire is a purge | Nodes that disagree would begin different epochs. |
| The vote says that it is a purge, and raises the epoch to the next million | Chosen. Epochs are already stored, pulled and recovered, and earlier releases read any. |

The first sketch cleared the outbox at a revocation. That would fail a seeder whose build is revoked and lifted, so only a purge clears it.

A count says nothing to a client that has heard none before. Refusing its outbox would fail each quick start of a build that was ever purged, so it [asks for the purge's age](bugs/unanswered-client-publishes-after-a-purge.md). Clients of 5a990681 read neither, so [the nodes judge those](bugs/old-outbox-follows-a-purge.md).

## A count of instances

Sums of censuses cannot tell one instance that moves from one that ends while another starts. A new field in each poll would miss the old instances, which matter most. But every client draws the start of its nonces once, so that is its id.

No instance says goodbye when it is killed. One that hung up before the command began has ended, if it asks no node within 3 s, which is about twice a client's longest pause. One that was there after the command began must confirm, or the command fails. So an instance of 5a990681 that ends in that moment costs a second run.

A goodbye at each exit was considered. Every killed pod would then fail the command, and so would every instance of an earlier release. The kernel does close a killed process's connection, while a frozen or cut-off instance leaves that to the node. So [only those count as lost](bugs/revoke-forgets-a-silent-instance.md).

## Seeing an instance end

That rule still took a connection that a proxy or the instance itself had closed for an end. Now an instance counts until it is seen to end.

| Option | Verdict |
| --- | --- |
| An instance drops its code once it is out of touch for a while | Each outage of the cache would make the fleet cold. Not built. |
| Only a goodbye counts | Each killed process would fail the command. Not built. |
| A reset from the instance's own port counts, and behind a proxy a goodbye | Chosen. |

Sockets have no linger time, so the kernel resets them when the process dies. A client that runs on ends its connection in order first. My first try did that with every connection. Then each node that had lost a race kept the instance as lost, and only the node that saw its end knew better. With that node dead, two old cases counted an instance too many. Now only the last connection ends in order.

No node can tell a dead host from one that is cut off. So the operator says that, with `--ended`, and the command still gives such an instance 3 s to answer.

## A lost majority

`revoke` exits with 0 only if every member has the revocation, so any one survivor restores it. `faults/cluster/recovery-loses-a-revocation` wipes two of three disks, and then restores two from before the revocation. It held, with no change. A revocation that only the lost disks had goes as any saved entry does. Instances could bring it back, but then a reader's key could revoke a build.

## A revocation during an open retire

The missing member may have counted the votes, so the others cannot call the retire off. Turning it into a purge would be unsafe: a revocation that reached only one node would later end an epoch in which the others had saved entries. So each voter copies the revocation into the next epoch, in the commit that begins it. A node that is there already [finds it in a peer's log](bugs/late-revocation-is-lost.md).

## What it does not do

- An instance of 5a990681 whose connection was closed from its own side looks like one that has ended. So does any whose reset a firewall has forged, or whose connection closes during its first download. One that is silent for an hour, or while its node restarts, is forgotten. Each drops the code when it is back.
- Instances of 5a990681 cannot read the count, so one that misses the whole revocation keeps the code. If it never had a pack, its outbox follows the purge.
- A member that counted the votes alone says that the build is not revoked, until it has read a voter's log. It has none of the old code.
- A start that no `--fetch` precedes uses a revoked AOT cache. It would have to wait for a node before the JVM exists.
