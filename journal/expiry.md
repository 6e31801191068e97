# Letting old builds expire

## The problem

A company that deploys 900 times a day fills the default quota in a day. `retire --unused-for` has one rule for all services, takes a service's newest build if an older one ran since, and trusts the tool's clock to know what runs.

## Options

| Design | Result |
| --- | --- |
| Nodes expire builds by themselves | Not built. Retiring needs every member's vote and a party that leads the attempt. A node with a wrong clock would lead it wrongly, and policies would have to be replicated. |
| A policy as a note of each build | Not built. A service's rule would then depend on which of its builds are left. |
| A command with a file, run by a timer (chosen) | It reuses `retire` and its proofs. The file can be reviewed, and a failed job is an alert that operators already have. |

## What is never taken

- **Running** is asked of every node's census, which no clock decides. An instance that starts after the census is a use, and any use since the choice spares the build while the members hold it.
- **Newest** has three meanings, and each is kept: used last, named last and seeded last. With only the first, a release that is seeded but held back goes while the old one runs.
- **Whose** it is comes from a key, or from a name's stem. A build that says neither is kept, with a warning. One that several services share follows the mildest of their rules.

## What is left

- A build with no name has no date but its last use.
- An AOT cache is such a build, and does not say which release it is of. With a service's key it expires once no init step has fetched it for that long, even if its release is pinned. With the fleet key it never expires.
- Nothing alerts if the timer itself stops. The nodes' `fleetwarm_node_stored_bytes` shows that late.

`faults/cluster/expiry-spares-what-is-needed` follows the runbook with real seeders, a running instance and a node that is down.
