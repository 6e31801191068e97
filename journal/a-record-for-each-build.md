# A record for each build, and commands that go by release

## The problem

At 10,000 builds every command took at least 1.8 s, since each fetched and merged all builds of all nodes. So did `await`, four times a second, and each named seeder, inside its service. An automatic seeding showed as 0% for good. `pin NAME` and `revoke NAME` missed some later builds of their release.

## What was chosen

- **A status may name what it wants.** The node then sends only the builds with that name or a run of it. The first design paged through a filtered list, which costs a second round trip. A node that runs out of time now says that its status is cut, and the client reads pages as before.
- **If the nodes list different builds, the tool asks for all.** A node that has retired a build has dropped its name, so it would stay silent while a node on an old disk told of the build. `await` would then pass for code that is gone.
- **`BuildRecord` decodes a build once.** It holds no traits, which take many times the room of all other notes and pushed records out of memory. One `BuildCache` keeps records, traits and counts.
- **The notes stay the form on the wire.** Tools and seeders of 0.6 read them, and new tools must read nodes of 0.6. A typed message beside them would only have added code.
- **`Revocations` keeps its own reading.** It is asked at each heartbeat and reads one listing. Through the record, each publish of a seeding would make it read all notes.
- **Traits go in the publish of the first code.** They used to follow about a second later, and only they tell a node that the release is revoked. Revoking every later build of a name was tried on paper: it would leave `pay:latest` cold for good. That now happens only if a build of the name has no code yet, so that its release is unknown.
- **A pin is shared when it is read.** A build counts as pinned if another of its release is. Nothing new is stored, so nothing has to be copied to a later build.
- **An automatic seeding shows its stage and its entries, and no percentage.** No node knows how many methods will get hot. The stage comes from the rounds that the elections already stamp.

## Figures

Three nodes on one machine of 32 cores held 10,000 builds of 100 services, each with 40 traits and two runs. The versions took turns three times, and ran each command twice. The times are seconds and include a JVM's start, which is about 0.35 s.

| Command | 196bc641 | After |
| --- | --- | --- |
| `status`, the nodes' first | 5.1 to 6.4 | 3.7 to 4.0 |
| `status`, again | 3.0 to 3.8 | 1.4 to 1.7 |
| `status NAME` | - | 0.57 to 0.73 |
| `await` | 1.8 to 2.0 | 0.56 to 0.64 |
| `pin NAME` | 1.7 to 1.9 | 0.56 to 0.69 |
| `revoke NAME --expect 0` | 2.8 to 3.0 | 1.4 to 1.6 |
| `expire --dry-run` | 4.3 to 4.6 | 3.0 to 3.3 |

The changes were not timed one by one. `revoke` saves its revocation after the small status, and then reads all builds to look for retired twins. A name of eight or more hex digits may be a fingerprint, and still gets all builds. `expire` takes 1.6 s more than `status`, which was not profiled.

## What was deleted, and what had to stay

- **`await` without a run** guessed whose answer it saw, by two holds and a comparison of clocks. `FLEETWARM_RUN` makes the one rule cheap to follow.
- **Talking to 0.5.** A client no longer asks a node who it is, and a node no longer trims its answers.
- **Expiry's four orders by the seeders' clocks.** A date now counts only for a build with no stamp, and can only keep that build.
- **`RetiredReleases` stays.** Without it every retired build may be one that came back in a rollback, and a service would keep one build for each that it has ever retired.
- **`OldAotCaches` stays.** Stores of 0.6 have such builds, and with the fleet key no policy would ever drop them.
