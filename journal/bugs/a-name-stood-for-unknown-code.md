# A name stood for code that nobody knew

**Found by** a model's [review](../reviews/a-record-for-each-build.md), and by reading the other commands for the same guess.

**Showed as.** A crashed seeder leaves a build with a name and no code. `revoke v42` then took that build and every later one named `v42`, for good. With the fleet key these may be other services'. `unpin` and `reseed` took such a build too. In the other direction, `revoke` missed a retired build, which has no name, and `await --auto-seed` missed one that had yet to get its name.

**Cause.** A build's name and its code reach the nodes at different times, and the commands guessed whichever was missing.

| Missing | Now | Not chosen |
| --- | --- | --- |
| The code | The stand-in for a name alone is deleted. A build with no code goes with a name only if its key or that name tells its service. Otherwise the release's stand-in revokes it with its first code, if that is the same. | Traits beside a seeder's name: their number dates the first code, which expiry reads. |
| The name, after a retire | The node's mark of a retired build holds its release, and a status tells that. | The same as a `CODE` note: pins and expiry would read it too. |
| The name, before the first code | The instance tells it in its state. | A name in the bid: a new format beside nodes of 0.6. Waiting for every unnamed build: with the fleet key, any cold service would block `await`. |

**Cost.** `await --auto-seed` reads all builds once before it passes. A name that is only a version now needs fingerprints if it has several codes.

**Test.** Six tests in `PipelineTest`. Two others asserted the revocation of all later builds, and are gone.
