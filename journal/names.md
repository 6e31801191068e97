# A release's name is part of its build

**Problem.** The fingerprint tried to tell releases apart by their files alone. A class with no location, or a plugin that the service copies, defeated that.
[Provisos](provisos.md) patched a part of it and published private paths. And releases with the same code were one build with a list of names, which each command had to guess about.

**Decision.** The operator says what a release is: `--name` is hashed into the fingerprint, on both runtimes. No name is a name like any other, so a fleet that gives none still gets warm.
Provisos are deleted. A seeder still gives up at an undeclared file.

| Question | Answer | Why |
| --- | --- | --- |
| A named seeder, and an instance with no name | Two builds. On the stock JVM the instance's line says that `--name` differs. | Letting it take the nearest build would be the old guess. |
| A probe or child JVM with the service's options | It has the name in its fingerprint, but never announces it. | It may take the service's code, and must not pass for its seeder. |
| Do profiles pass? | As before, by the key or by the name's stem. | An image's tag or digest is now dropped from the stem too. |
| The same code under two names | Two releases for `expire` and `retire --keep-last`. | As twins they would share one place, and an image that is rebuilt each night would never expire. |
| `pin NAME` | All builds of that name with the same code. | A release has a build for each kind of heap and processor. |
| Where is the name hashed? | In each runtime, and not in `CacheClient.Config`. | An embedding program's fingerprint outlasts an upgrade of fleetwarm. Changing it would have cut the program off from its entries, and from its revocation. |
| The path of an undeclared file | Only the seeder's standard error has it. | With the chart every seeder has a name, and so writes notes that any reader can see. `await` and `status` give the cause. |

**What could not go.** The plan was to delete the lists of names too. But stored builds have them, and clients of cd585b2e and embedding programs still add to them. So the nodes and
commands still read up to 16, and `revoke` fails if a build with the same code has a full list. To a node, a stored proviso is now an entry like any other, as it was at 5a990681.

**Cost.** A release that changes only its settings or its base image is seeded anew if it has a new name. Instances need the seeder's name. Two releases with no name that differ only in
an undeclared file are one build again: each may install the other's entries, where all their claims hold.

## Usual packaging

[An earlier design](roots.md) imitated Tomcat's and Spring Boot's settings, and every fix brought new cases. `Packaging` reads no setting. It looks only at the default places of Quarkus's
fast-jar, of an unzipped Spring Boot archive and of Tomcat. Whatever a setting moves elsewhere is a stray, which the seeder names, so a wrong guess costs a failed seeding and never a merged build.

Tomcat unpacks WARs into `webapps` as it starts, even those that lie elsewhere. Such a folder is left out if a WAR lies beside it, if it has Tomcat's marker, or if it was written since the start.
`loader.path` is a setting, and may name plugins whose literals must stay private, so it still needs `--code`.

The doctor ends the JVM before `main`, so it cannot meet a stray. It asks the nodes whether a seeder of that build has. At first `status` hid that cause behind "the build has no entries", which outranked whatever an instance said.
