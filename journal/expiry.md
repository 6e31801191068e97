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

## Dates without names

`--auto-seed` needs no name, so after a rollback the newer release could expire. A node's order of arrival will not do for a date, as a wiped node pulls in another order.
The first publisher's note of traits had an unused number, which now holds the time. Unnamed builds of earlier releases have none, and all stay until their service has a dated one.

## Attachments

An AOT cache is a build of its own, because the init step that fetches it cannot know the fingerprint. So it took a place of `--keep-last` and could go though its release was pinned, and with the fleet key it never went.

| Design | Result |
| --- | --- |
| Its pieces are entries of the release | Not built. Every pack would have to leave them out, and the fetch would need an index. |
| A note in the release names it | Not built. A purge takes that note, and a seeder that has the cache does not write it again. |
| Notes in the cache name its builds (chosen) | Attachments are retired last, so a build that a racing `pin` spares keeps its own. |

## What is left

- Two builds of one unnamed release, as for two collectors, cannot be told from two releases.
- A seeder whose folder has a fitting AOT cache already does not attach that to its build.
- Nothing alerts if the timer itself stops. The nodes' `fleetwarm_node_stored_bytes` shows that late.

`faults/cluster/expiry-spares-what-is-needed` follows the runbook with real seeders, a running instance and a node that is down.
