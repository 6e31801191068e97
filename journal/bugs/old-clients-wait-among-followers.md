# An earlier release's starts and fetches waited among the followers

**Found by** a model, in the runs of [the work against overload](../overload.md).

**Showed as.** While a storm of followers lasted, a fetch of 160ad050 took up to 9 s. A tool's first question, for the members, waited there too.

**Cause.** The door knew an urgent request only by a header that 160ad050 does not send, and that a proxy may drop.

**Fix.** The door opens a short request that lacks the header, and judges it by the client's own rule, `Priority`. A tool marks all of its requests.

**Cost.** The first poll of a connection is decrypted twice. A tool of 160ad050 still asks for the members among the followers, since that request is the same as an instance's.

**Test.** `DoorTest.urgentCaller_withoutTheHeader...`.
