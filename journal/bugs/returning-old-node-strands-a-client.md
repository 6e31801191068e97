# A node on an old folder stranded a client

**Found by** a model tester, at 5a990681.

**Showed as.** During an outage a removed node told its old roster, and the client forgot the present members.

**Cause.** The best answer of an inquiry replaced what was known, even by an earlier generation.

**Fix.** A roster is replaced only by a later one. The script is unchanged. Its unsteady control had the symptom of [replacing all members](all-members-replaced-under-seeders.md). See [one owner for the members](../one-owner-for-the-members.md).

**Cost.** None measured.

**Test.** `BearingsTest`, which [replaced the case](../following-as-a-machine.md#cases-that-became-unit-tests).
