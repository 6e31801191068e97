# Names and usual packaging

A review of [names](../names.md), by a model that wrote none of it.

## Found

- **Two services could count as one.** `shard-1@sha256:…` and `shard-2@sha256:…` both had the stem `shard`, so with the fleet key they competed for the places of `--keep-last`. Fixed, with rows in `LineagesTest`.
- **`await-passes-for-a-revoked-build` had become vacuous.** Its second release has a new name, so it is now a build that nobody revoked. The case now also seeds the revoked name again.
- **Three cases tested only named releases.** They now run with no names too. The two releases were then one build, and the second installed 45 to 137 of the first's entries and printed its own, right output.
  The promise about fingerprints and claims holds as it is worded. The one of cd585b2e, that such entries reach no other release, is gone. The manual now says so beside the promise.
- **Left:** with the fleet key, `team/pay:1.4.0-42` has the stem `team/pay:1.4.0`. Such releases keep more builds than they need, and inherit no profiles from another version. The manual says so.

## Ran

From the unpacked archive, on three nodes, with `--auto-seed` as the only option. Answers were compared with plain `java`'s on 1,000 requests, apart from a time stamp. Installs are from HotSpot's log.

| Service | JDK | Installs | Answers of that start | Wrong |
| --- | --- | --- | --- | --- |
| Quarkus fast-jar | 21 | 6,082 | 35,963 | 0 |
| Spring Boot jar | 21 | 4,695 | 18,595 | 0 |
| Quarkus fast-jar | 25 | 6,794 | 41,395 | 0 |
| Spring Boot jar | 25 | 7,175 | 41,576 | 0 |

The machine was overloaded, and each first seeder was stopped after 130 s of load. In three of the four trials the next start was then chosen to seed in its place. So the table is of a later start, made while two others ran that could take the seeders' places.

The doctor gave Quarkus one build through a linked folder, a linked jar, a chain of links, a tree of links, a path with a space, and with a log in `app`. An added jar made another.
Thirty-one cases of names, expiry and Tomcat passed. The changed cases and rigs were read, and the others searched for instances that lack their seeder's name.

## Not checked

A redeploy while Tomcat starts was only read. Old kernels, heirs under image names, a seeder that finishes on JDK 21, and most of the named cases were not run.
