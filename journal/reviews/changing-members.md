# Review of changing the members

A model that had not written f680031e, 4af04e65 and 2f617911 read their journal entry, the client's `Directory` and `Links`, and the changes to earlier tests. It did not read the nodes' side.
On one core it ran `members add` beside a founder that had lost its disk and been given the new list, and tried four wrong commands. The change ended well, and each answer was clear.
`members remove` of a name that was never a member says so, but ends with 0, so a script overlooks a misspelling.

| Changed test | Verdict |
| --- | --- |
| The simulation's count of copies | The same for 3, 5 and 7 members. For 4 and 6 it asks for half, which outlasts a minority. |
| `lab faults`, `TestInstance` | As strict: clients that were meant to know one node still do. `TestInstance` no longer has a client's default way, though. |
| `MinorityCacheIT`, `PipelineTest` | The same assertions, for one node that is named three times. A single address is no mistake any more. |

[The record of requests](record-of-0cb3b017.md) now changes the members under load.
