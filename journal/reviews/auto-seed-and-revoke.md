# Review of `--auto-seed` and `revoke`

A model that had not written them read b7e885c6, a05d4d07, ac013a6a, ba1576ff, 6fa36d02 and 5e5d3e11, and ran small fleets of real JVMs on one node at a524f977. It injected no faults of nodes.

| Tried | Result |
| --- | --- |
| `revoke` while a chosen seeder runs | Both it and the instance confirm, and no code is installed afterwards. |
| An unknown name, an empty one, a negative timeout | Each gets an error that names the cause. |
| `revoke NAME` for a release that runs with two collectors | It revokes neither build, and asks for a fingerprint. Reported. |
| `--lift --purge` while a chosen seeder runs | That seeder publishes again within 20 s. The runbook says to stop seeders, but not how to find the chosen ones. Reported. |
| A start with `--name` that is chosen at once | It logs that it "may not have seeded", though the cache is well. Reported. |

No answer was wrong. The changes to existing fault cases add a check and close an open case, and weaken none.
