# The order of a service's builds

`expire` must keep a service's newest release. It went by the seeders' clocks, and model testers lost that release with one wrong clock. These options were weighed by reading, and only the last was built.

| Option | Why not |
| --- | --- |
| A seeder raises its date past those of the other builds | Seeders of earlier releases would not, and they outlive an upgrade of the nodes. |
| Each node tells the order of its own log | A node that is replaced pulls the builds in another order. |
| A new kind of stored note | During an upgrade, older nodes would count it as code. |
| A node stamps the publish with a `SERVICE` note | Chosen. |

A stamp is stored and replicated with what it stamps. Its number is above all that the node has for that owner, and at least the node's clock. The seeders' dates still protect a build too. So a newest build loses its protection only if a seeder's clock is wrong, and a node with a wrong clock has made a stamp that the next ones had yet to pull.

The first idea for names was to teach the pattern more forms of version. That would have merged lineages that are apart today, and so dropped more. The digest of the code was in every build's traits already, and needs no guess.
