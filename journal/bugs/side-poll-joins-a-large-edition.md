# A side poll read old entries before the new ones

**Found by** CI, as a rare failure of `LateFollowersTest.sideFeed_begunAfterEachNodeHasLagged...`. A model's audit of the tests traced it.

**Showed as.** A follower that was reading a pack asked for new entries, and got 24 old ones of 400 KB first.

**Cause.** `Editions.isJoinable` let any poll join an edition that was young or unfinished, whatever its size. A follower that is far behind makes such an edition. By reading there was a second way: a view that came late was not noted in `History`, so a look back could begin before a pull.

**Fix.** A side poll joins only an edition that starts at its position, or is whole and under 1 MiB. Otherwise it gets its own, which is not widened. Late views are noted too.

**Cost.** While a seeder publishes over 1 MiB a second, side polls make more editions, and those displace each other sooner. We did not measure that.

**Test.** `EditionsTest.beside_aLargeEditionIsUnfinishedOrYoung_doesNotJoinIt`. The test that failed is unchanged. No test forces the second way.
