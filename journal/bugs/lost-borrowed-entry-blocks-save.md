# A lost entry blocked `save` for good

**Found by** a model reviewer.

**Showed as.** A client relied on an entry that no node had any more. Its own later publish of that routine was saved, and `save` still failed.

**Cause.** Only another received entry took the place of one that was relied on.

**Fix.** So does a later publish of the routine, once it is saved. Until there is one, `save` rightly fails.

**Cost.** None.

**Test.** `SaveTest`.
