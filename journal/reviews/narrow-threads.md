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

## Later changes to the cases

| Change | Judgement |
| --- | --- |
| f7a4f6cf keeps an instance's own compilers from the recursion in the two cases on narrow threads | As strict about shared code: the depths are the same, and both fail at f57a4e7b in one run each. They no longer notice if an instance's C1 comes sooner than plain `java`'s. |
| 0f2fecb1 has cases share one `Chain.java` and one set of flags | By reading: the same arithmetic, flags, depths and checks. |
