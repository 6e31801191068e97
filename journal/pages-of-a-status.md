# Pages of a status

A status must fit one frame, so each service has 2 MiB of it. The commands decided on such a cut list as if it were whole.

| Design | Result |
| --- | --- |
| Fail on a cut list | Not built. It would disable `revoke`, and the `retire` that ends the crowding. |
| Ask for the builds of one name | Not built. `retire` and `expire` need all builds, so each command would need a rule of its own. |
| Read all builds in pages (chosen) | No command sees a cut list, and none had to change. |

Pages go by fingerprint, since the order of use changes between two requests. A build that exists all the while is therefore on exactly one page. If the node's seat or readiness changes, the client starts again.

A status that is not cut still takes one request. A cut one is thrown away, and costs a request for each 2 MiB and one for the end, all within the one timeout. A command holds all builds in its heap. A seeder keeps only those with runs of its name.

Released clients know no pages, and would take a cut list for whole. They get up to a frame, as they did from their own nodes, and a refusal past that. `/metrics` and the search for a similar build still use the 2 MiB.
