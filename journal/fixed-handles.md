# Handles and offsets that no setting can choose

**Problem.** A seeder believed that a static handle reaches the member which the literals of its last call name. A helper that takes its literal as a setting's default passed that test only while
the default held, so an entry showed the setting. [A review](reviews/chosen-handles-and-changed-tests.md) found six such shapes.

| Option | Result |
| --- | --- |
| Believe only the JDK's makers, called by the initializer itself | Not built. JCTools, Caffeine and Netty 4.2 make their offsets and handles in helpers, and Netty even calls the JDK's makers through method handles. |
| Refuse every overloaded name | Not needed. A method's type must be fixed as its name is, varargs included. |
| **Evaluate the way back from the static, and deny whatever is unknown** | Chosen. `secrets/Formulas` accepts literals, 18 patterns of the JDK's makers, static finals, and static helpers whose own instructions pass. |

I listed the statics that the old and the new reader accept in `java.base`, Netty 4.2.21, Reactor 3.7.12 and Caffeine 3.2.2. Of 318, the first new reader lost 7 and gained 13. One loss was an inherited
helper, which is now followed. The other six are offsets and scales of Netty's that may be -1, and those are loaded now.

Two traps lay in ASM's analyzer. A parameter has no source there, so `if (flag) name = "other"` looked like a literal. And our jumps for handlers stood only at the start of a block, so a handler missed
what the block had assigned.

## Statics that may be null

Netty's handles and its `Unsafe` are null if a setting says so. A getter that folds one would show that setting.

So either is folded only if the compiled methods do no more than call it and test it for null. Such code has a branch on the null anyway. My first rule asked only whether C2 had looked into the handle,
which let a called handle vouch for another static that holds the same one.

## What it costs

Netty 4.2 reads a buffer's count of references before each access, at an offset that is -1 under `-Dio.netty.noUnsafe`. That offset is loaded now, and C2 probably fences each such read.
It and one more such offset are the statics that the new rules make private in the kernel `Buf`. In percent of plain `java`, by `lab kernels java` on a busy machine and before any hand-over:

| Rule | Among six kernels (seeders) | In other sets |
| --- | --- | --- |
| The old one | 77 to 124 (4) | 105 (1) |
| No such offset is folded, and no library's `Unsafe` | | 54 to 64 (4) |
| **No such offset is folded** | 59 to 78 (13) | 87 to 102 (3) |
| Every static is folded; unsound | 99 to 124 (3) | |

One seeder of quotes beside OpenTelemetry refused no method for a private handle. It loaded four of Netty's offsets, and what that costs was not measured.

One could fold an offset at which a compiled method must read, since no correct program reads at -1. But a program that does so runs on, and its entry would show the setting. So that was not built.

A choice among literal numbers is fixed if every branch of its method is. That folds JCTools' shift for array elements. **Wrong guess:** I expected it to mend that queue, which stayed at 93% against 92%.

## A compiled store at a guessed offset

`faults/claims/compiled-store-at-a-guessed-offset` stayed open, until the last cure below [was built](compiled-stores.md). Plain `java` shows the same difference once the reader is hot: it printed the new length after 20 calls, and the old one after 40,000 and
400,000, in three runs each. None of these cures was built at first:

| Option | Why not |
| --- | --- |
| End all trust when a compiler first inlines a store of `sun.misc.Unsafe` | Every service on Netty would lose all code that folds a static. |
| End it when the service asks for any static's offset | That fits only this script. An offset can be a literal. |
| Keep such a store a native call unless its object cannot be a class | Serializers would pay a call for each field. |
| Have C1 and C2 test the object's class before each such store | This would work, for boxes and enums too. It means building nodes in both compilers of every instance, and discarding what they made before the hooks went in. |
