# Review of the tripwire for threads without a doubled stack

A model that had not written it read 22e4db69, and ran one program of its own on one core.

| Tried | Result |
| --- | --- |
| Eight native threads attach at once as daemons, while another thread runs the shared code and collects garbage | No hang and no wrong sum in 16 runs. The deep recursions overflowed in two. |
| The same under plain `java` with its compilers | They overflowed in all 14 runs, and never under `-Xint`. |
| Four such threads and four of 300 MB | As the interpreter, in both runs |

In the one overflow that was logged, C1 had compiled the method after the shared code, so that code had been dropped. The frames were probably C1's, which plain `java` has too.

By reading: an install cannot slip past the discard, since that counts as a redefinition. One attached thread, such as a profiler's, costs an instance all code with large frames for good. That cost was not measured.
The commit changes no existing script.
