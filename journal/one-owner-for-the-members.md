# One owner for the members

Model testers found 18 ways to mislead a client about its cluster. Five classes each guessed from the length of `--cache` and two unsealed headers.

Now every answer carries its node's cluster, roster and name under the seal, and `Call` takes them to `Bearings` before any job sees the answer. `Places` knows the addresses, `Allegiance` decides which cluster counts, and `Ways` chooses where to call. [The protocol's page](../protocol/README.md#which-cluster-a-client-believes) has the rules.

## Options

| Option | Why not, or why |
| --- | --- |
| Ask all addresses before the first read | Every start of a herd would make a request to every node. |
| Seal only the cluster's id | One answer could not show that it is the cluster of the list, and a client would still have to ask for a new roster before the old nodes stop. |
| Seal the whole roster | Chosen. A list of the members' own names needs one answer and no inquiry. Other lists need a second node's word. |
| Never leave a known cluster | A fleet would have to restart after the cache is deployed anew. |
| Give relays the same rules | They have no key, and instances check every segment. A relay takes the lists of ready nodes, since an outdated node is not ready. |

None of these was timed against another.

## What cannot be known

A new cluster at one of three old addresses looks just like an outage in which that address was reused. A running client waits a minute before it moves, and does not move for a removed member's address alone, or to a cluster that it has seen beside its own unless that has most addresses. A new client has no such memory. It takes what answers, and keeps asking. Commands that drop data refuse instead.

A name with two addresses, of which one is a lone node and the other silent, passes. Two older cases require that of a trial node with a spare address.

## Wrong guesses

- The first choice among silent addresses came at the end of an inquiry, so nobody asked the members that it named, and `pin` failed. The inquiry now goes on.
- `status` asked twice at most. A name, its hosts and the members take three rounds.
- What a dead cluster had once answered still outweighed its successor. A test of `Bearings` showed that.
- Each inquiry would have left a thread in a lookup that hangs. It now waits for the one that is there.

`BearingsTest` runs the real class through 1,000 random lives of lists, changes, reused addresses and outages. It drives the calls itself, so the threads of `Directory` are covered only by the fault cases.
