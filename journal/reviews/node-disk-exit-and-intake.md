# Review: commit marks, the search for damage, a node's exit, and intake

Model-reviewed at 7b399353. It found no bug that repeats, but it was short, and most of it is reading.

## Run, once each

- One-node stores of d6c36f9, e0f0cbc, ad5bf258 and 5a990681, each killed with 110 entries and a pin, open on JDK 17. They list all entries and the pin, and the 10 that were fetched came back. SIGTERM then gives status 0.
- After the new `unpin`, the `pin` of each of these releases counts. So does the `unpin` of the last two. That of the first two is refused, by a check that 5a990681 has too.
- A store of 47fac62 opens, but it had no entries, as today's client saved none there.
- For all five, the store of a member whose cluster never formed is not set aside.

## Only read

The budgets, failures of single requests, keys listed twice, refusals of notes, the log, the ballast, the search for damage and failed flushes.

## Changed tests, by reading

| Test | As strict as before? |
| --- | --- |
| `damage-in-place-is-found-late` | Yes: the same data, bits and verdict. It no longer replaces the third node if the cache has stopped, and counts that stop as wrong. |
| `RocksDiskTest.open_lastWriteTorn_keepsAllBeforeIt` | Yes. Both marks are written after the sync, so neither can be ahead of a torn write. |
| `BuildNotesTest.change_afterOneThatOnlyAMinorityHas_outbidsIt` | It covers more: both changes after both failures. It no longer asserts that the first unpin clears the pin, only that a later one does. |
| `seed` | Stricter. But if its bug came back, `conda-jdk25-cannot-seed` would end with 2 and not 1. Its second seeder should use `try_to_seed`, which no case calls. |
| The shared rigs | Yes. The copies were identical. Only imports, layout and paths have changed. |

## Leads, not shown

- `BackgroundFailure.ask` judges room when it asks, not when the flush failed. A disk that is full for a moment may so stop a node. A script for it failed in its set-up.
- A store of a release without the twin that was killed before its first commit may count as damaged.
- One wrong bit on each of two nodes now stops the cache by itself, even in a build that nobody reads. The open case says so; it is a cost of the search.
