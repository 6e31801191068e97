# A start after damage read the whole store

**Found by** a model tester, who read it in the code of e0f0cbc.

**Showed as.** It was not seen. A large store could outlast the `startupProbe` at each start.

**Cause.** The run that met damage noted only that it had.

**Fix.** It notes the error. The next start reads the tables that this names, and the rest while it serves.

**Cost.** None.

**Test.** `RocksDiskTest.open_afterAFailureElsewhere_doesNotWaitToReadEveryTable`, and `open_damageBeyondWhatAStartReads_stopsTheNodeAndIsSetAsideNextTime`.
