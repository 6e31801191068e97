# The tests that changed with the work at the limits

A model that wrote none of them read each test, case and rig that changed from 3b5ddbe0 to b698803a, `RankingTest` at ad57e7b2, and the new ones. It ran some on two crowded cores of one Intel machine, mostly once, and many under `checks.stall`.

## Eased or narrower

| Test | Verdict |
| --- | --- |
| `open-retire-blocks-a-revoke`, `half-counted-retire-blocks-a-revoke`, `late-revocation-is-lost` | Narrower. They now revoke before [the runoff](../runoffs.md). The first case's old text fails since: once the build is dropped, `revoke NAME` exits with 1, and its instance keeps the code. |
| `service-writes-our-file-itself`, `frozen-disk-holds-up-an-instance` | Narrower with the product. They run under `sh`, and under an unknown first process a frozen disk can now hold up the exit. The second was not run again. |
| `Schedule.runWithMissingVoters`, one of `VotesTest` | Eased from 23 to 27 s and from 20 to 30 s, when the runoff came to begin 3 s later. |
| `WarmthTest`, several states | Eased: it asks for the JSON until that is right, so one wrong count passes. It checks more fields. |
| `RocksDiskTest`, a damaged file | It takes one more line of the log, and gives a start 60 s in place of 0.5 s to read its tables. It is stricter on which table is named. |
| `PipelineTest`, a build with no name and a rollback | Narrower: both wait for every node. The first no longer has a follower that saved the code itself. |
| `recovery-loses-a-revocation`, `accept-loss-follows-only-a-shortened-list` | Their set-up waits for the survivor. The checks are the same. |
| `dated-tags-never-expire-unwarned`, `cold-instances-of-a-release-are-not-counted` | Eased at this reader's request: they wait as long as their controls. The first still fails at 74232d59. The second was not run there. |
| `full-node-turns-followers-away-for-seconds` | The same limit, but on cores of its own. On shared ones it took 2,384 ms of 2,000. |
| `intrinsic-is-swapped-late` | It lost a fourth order, in which plain `java` keeps its function too. It fails at 74232d59. |
| `RepairTest` | It lost the older request, with that argument. `AwaitAutoSeedTest` has it. |
| `SecretsIT` | It skips the ballast, and fails if there is none. |
| `EmbeddingTest`, `RankingTest` | Narrower with the product: an untried later variant now stays in a pack. `RankingTest` checks both orders, and `EmbeddingTest` one. |
| `CompilePlanTest`, an heir's sweep | Reversed with the product, and exact. A first release's check is the same. |

The other changes are as strict or stricter. These changed cases still fail at 74232d59: `redefinition-adds-a-store-into-a-final`, `symbol-of-another-function-crashes-the-jvm`, `ended-seeder-with-a-library-keeps-its-locks`, `ended-seeder-finishes-a-native-call`, `jdk-with-a-vendors-module-escapes-a-revocation` and `upgraded-agent-splits-a-boot-release`.

## Unsteady

| Case | Finding |
| --- | --- |
| `upgraded-agent-splits-a-boot-release` | It could not run in 2 runs of 2, as a seeder heard of its revocation before it saved. Mended. |
| `open-retire-blocks-a-revoke` | Its `revoke` had 3 s to beat the runoff. Mended. |
| `long-boot-finishes-an-heir` | At d7f254fd the heir finished in its boot in 2 runs of 3, and at 0719e5cf in none of 5. 9a4e9868 lies between, and lets CPU time make an heir busy. The heir must also have taken its boot for known traffic, which nobody has explained. d6b551b8 took the CPU time out again, and the case then passed 5 runs of 5 under `checks.stall`. |

## Not read

`lib/crowd/trial*.py`, `seeder-outgrows-late-direct-buffers`, `folders-160ad050.zip`, and the unchanged texts of `thrice-the-calm-load-stops-the-cache` and `reseed-passes-for-a-build-that-has-lost-its-seeders`. No case marked `BY_HAND` was run, and nothing ran on AMD or without root.
