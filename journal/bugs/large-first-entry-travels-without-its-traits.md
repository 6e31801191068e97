# A first entry of over 1 MiB travelled without its traits

**Found by** a model, by reading.

**Showed as.** A later build of a revoked release saved that entry, and the nodes served it until the traits followed.

**Cause.** The traits went beside the code only if the parcel had room.

**Fix.** If it has none, the client saves the traits first.

**Test.** `PipelineTest.revoke_byName_coversALaterBuildWhoseFirstEntryIsLarge`.

**Cost.** One more round trip for such a build's first publish.
