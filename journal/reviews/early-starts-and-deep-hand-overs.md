# Early starts, and a hand-over without a graph

A model that did not write them tested [half-made packs](../half-made-packs.md) and [the hand-over of long cycles](../repairing-a-slow-build.md#long-cycles).

| Tried | Result |
| --- | --- |
| Rings of 1,000 small methods, and of 80 and 300 with large frames in C1's code | Each overflowed after a hand-over, where plain `java` did not. Fixed (`stack/hand-over-overflows-on-large-levels`). |
| A seeder killed amid its list, and a successor that needs no wait | The finished build stayed half-made for good. Now any seeder that completes the build ends the announcement (`seeding/killed-seeder-leaves-a-pack-half-made`). By reading, so did an heir of a small service. |
| Two seeders, by reading | One with few samples put an empty heat map over the other's real one. Fixed. |
| `inspect` on the announcement, by reading | It took the entry for the small runtime's. Fixed. `explain` now names the wait. |
| Many maps, by reading | None is trusted, so a pack always has the newest. |
| A method's first entry, by reading | After three installs, packs have it alone. Not fixed. |

Cohorts, relays and stored packs were not run.

`stack/full-hand-over-changes-answers` keeps all its checks and adds a ring. `WarmStartIT` needs as many installs as before. From a half-made pack they now have the test's whole time under load, in place of two minutes at rest.
Of the tests that stop a seeder of a large program, only `RedeployIT` also counts installs, and it keeps its load on.
