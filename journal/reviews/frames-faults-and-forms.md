# Review of large frames, checked copies and reflection's forms

A model that had not written them read these changes (67c9d4ce, 64afa558, dcba0114, ec9757ef), and ran one program of its own against plain `java`.

| Tried in shared code | Result |
| --- | --- |
| `Array.newInstance` with a negative or huge length, `void` and null | The same messages and traces |
| `System.arraycopy` with a wrong element, bad lengths and null; `Arrays.sort` with a bad range | The same |
| Reflective calls and reads with wrong arguments, and one that throws | The same, with their causes |
| All of these on a virtual thread, and after an agent had retransformed `System` and `Array` | The same |
| A private static and a record's field, read through reflection in an instance with other values | It read its own. |

By reading alone, and sent to the author:

- The claim on doubled stacks holds for the process, but a thread that asks for over 256 MB, or that native code starts, keeps its size.
- Only the doubled stack closes `cached-callee-overflows-a-recursion`, so it may still show where stacks keep their size.
- A method that is cut from one large frame is no longer inlined anywhere.

**Changed tests.** The five cases on discarded code are as they were, and each has a twin with usual stacks. The open `first-trap-overflows-a-recursion` runs with usual stacks, so that it still shows its bug.
`checked-copy-gets-no-code` now waits for the entries that it needs, and compares the same answers. All are as strict as before.
