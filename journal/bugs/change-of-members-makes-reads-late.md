# A change of members makes reads late

**Found by** a model, in the fault `new_members` of `faults/lib/cluster`.

**Showed as.** Fetches and feeds took up to 8.3 s in a process with many clients. 91e1c232 then gave those clients two cores of their own.

**Cause.** At each step of a change, every client asked every node for the members, on a thread and a connection for each. It also closed all its kept connections.

**Fix.** Each answer carries the members, so there is nothing to ask about them. A client only looks for a member that has no place yet (`Ways.toSeekAt`), and asks nobody after a removal. Links that are made anew take over the kept connections. All places are still asked after a failed request, or when another cluster answers. The record's clients share the nodes' cores again.

**Cost.** None known. Each client still calls a newcomer once.

**Test.** `BearingsTest.toSeekAt_membersChange_isOnlyTheNewcomers`, and `new_members`.
