# A key belongs to one service

**Problem.** One secret published, retired and identified nodes, and every seeder held it. So any seeder could put native code into any service, and any reader saw every service's routines.
`--keep-last` counted across services and dropped an idle one's only build. Packs were stored once for each key, which already broke a rotation and could not have worked for 500 services.

The options below were weighed by reading, and only the chosen ones were built.

## Where a build's owner is kept

| Option | Verdict |
| --- | --- |
| The first publisher owns the fingerprint | Nodes take publishes independently, so two could pick different owners. A service could also squat on another's next build. |
| A service field in `BuildId`, as the design review proposed | It changes the disk's keys, the log and peers' messages, so a mixed cluster could not replicate, and each map by fingerprint would be a place to forget the service. |
| A keyed hash of the fingerprint | A rotation would orphan every build. |
| **The owner stands in the fingerprint** | Chosen. The check is a comparison of bytes in one place, and the formats of the disk and of peers do not change. |

The 32 bytes are 18 of the build, a mark of 4, and 10 of the service. The owner's bytes guard against other teams: finding a name with another's takes 2^80 tries, and the operator must then issue its key.
The build's 144 bits only separate one service's own builds. One fingerprint of no service in 2^32 has the mark by chance; its readers start cold.

The client computes the fingerprint and the node checks it. Had the node translated it instead, entries and segments would name another build than the one they lie in, and the client's own check of that would be lost.

## How a node finds the key

A frame's key id has four bytes, and a node has no list of services. So the name follows the frame in the clear, and the node derives the key from it. Seeders use the readers' X25519 exchange too, since a seeder
could otherwise acknowledge another's publishes. All services share one table of those agreements, so the node's heap does not grow with them by more than a sealer each.

## Packs

A pack is sealed once, under a key of its build that the answer carries. Answers already vouch for segments by digest, so no signature is needed, and a relay needs no key.
My first plan was a random key for each chain. Then no two nodes have equal frames, and a relay would fetch a pack once for each node. The key is derived instead, from all of a node's fleet keys.
The first derivation was a plain sum of a share for each key. That would have let the holder of a leaked old key subtract its share, and so know the key after the rotation; the sum is hashed now.

Instances of ad5bf258 live in images until their next deploy, and open only frames under their own key. Refusing them would make every start cold after an upgrade of the nodes. So a copy is written when one asks, a slice at a time on the workers.

## Versions

A new kind of request would make new tools fail at old nodes during a rolling upgrade. An HTTP header is not authenticated. The top byte of the nonce's counter was always 0, is authenticated, and is overlooked by old nodes, so it holds the revision.
Clients of revision 0 get only the four oldest kinds of note. Leaving out `CANNOT_SEED` alone would have let their `await` pass for the previous build of a reused name, so in just that state the failed seeder is shown as holding the name.

## `--keep-last` without such keys

| Option | Verdict |
| --- | --- |
| Keep every build of no service | Always safe, but the documented command would stop freeing any room for today's users. |
| Group by main class | All Tomcats are one service. |
| Group by name | Services that name builds by their commit are one. |
| **Group only if both agree, and never by a container's main class alone** | Chosen. A wrong split only keeps more. |

The reviewing model broke the first version in four ways. A probe's build displaced the server's under one key, so the main class counts there too. `team-7-pay` lost `7-pay` as its version, so a version must end the name.
Builds with no main class agreed with each other, and the list of containers was short. That list is a guess, and can only lessen the loss.

What is left cannot be told apart: two services with one main class and names such as `v1` and `v2` leave exactly the records of two releases of one service, of which the older must go.

So the command now asks. Builds that have neither a service's key nor a name with a stem are kept, with a warning, unless `--one-service` says that they are releases of one. The list of containers went with the guess.
The price is that such users must add a word before the command frees room again. Five cases and two tests that relied on the guess now give that word.

## What stays open

`branch-shows-a-private-value` still holds for the service's own readers; [its file](bugs/branch-shows-a-private-value.md) has the proof. Other services and readers of no service now learn nothing, which `key-reaches-another-service` checks.
