# Peers race a member's addresses

## The problem

A node dialled the addresses of a peer's name in order, and went on only if the connection failed. So [an address that accepts and hangs](bugs/peers-stay-at-an-address-that-hangs.md) kept a cluster from forming,
and [one that is silent](bugs/silent-address-cuts-off-healthy-nodes.md) cost each new connection 3 s.

## Options

| Design | Result |
| --- | --- |
| Put an address last once it has hung | It was taken back, as [one outage then cut nodes off for good](bugs/one-outage-leaves-peers-at-a-wrong-address.md). |
| Race the connections, and use the first that is accepted | Not built. A paused process or a proxy accepts too. |
| Send the request to all addresses, and keep the first at which the member answers (chosen) | All three cases pass. |

Requests between peers were already safe to repeat. A reply wins only if it opens under the key, and names the member, the list of members and the cluster that were expected.
Nothing is remembered of which address failed, so an outage cannot leave a wrong preference behind.

Gossip has a connection of its own. With a shared pool of two, a peer that lost power would leave two dead connections, and the pull would try both, a second apart.

Refused keys are counted for each address. With one count, a stranger at one address would have switched the key that the member at another accepts.

## Cost

The first request on a new connection is answered once for each address that leads to the member.
