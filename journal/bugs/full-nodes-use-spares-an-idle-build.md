# `retire` spared an idle build as "used meanwhile"

**Found by** a run of all checks, in which `retire-frees-nothing-after-pulls` retired 40 builds of 41.

**Cause,** by reading. A full node had the last publish of a build of which it stored nothing. It [kept that use](use-of-a-build-that-the-node-lacks-is-lost.md), but told no peer, and its status left the build out. So the tool first met that time when it asked to retire the build, and took it for a new use.

**Fix.** Such a use goes to the peers as soon as one of them has told of the build.

**Test.** `UsageTest.touch_aBuildThatOnlyPeersHave_isToldToThemInEitherOrder`. The case is unchanged, and we did not make its failure repeat.
