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

| Rule | Netty's pooled buffer, in percent of plain `java` (seeders) |
| --- | --- |
| Always fold them, as before | 105 (1); an earlier run had 68 to over 116 |
| Fold a handle if C2 has looked into it, and never a library's `Unsafe` | 54 to 64 (4) |
| **Fold either if the compiled methods only call it and test it for null** | 87 to 102 (3) among five kernels; 61 to 78 (9) with `BoxMap` as a sixth and the compilers' logs on |

Such code has a branch on the null anyway. The second rule also let a called handle vouch for another static that holds the same one. These are runs of `lab kernels java` on a busy machine, before
any hand-over. The old rule was not timed in the last setting, so that gap is not explained.

A choice among literal numbers is fixed too if every branch of its method is. That folds JCTools' shift for array elements, and its queue went from 85 to 89% (3 seeders) to 91 to 95% (12).

## A compiled store at a guessed offset

`faults/claims/compiled-store-at-a-guessed-offset` stays open. Plain `java` shows the same difference once the reader is hot: it printed the new length after 20 calls, and the old one after 40,000 and
400,000, in three runs each. None of these cures was built:

| Option | Why not |
| --- | --- |
| End all trust when a compiler first inlines a store of `sun.misc.Unsafe` | Every service on Netty would lose all code that folds a static. |
| End it when the service asks for any static's offset | That fits only this script. An offset can be a literal. |
| Keep such a store a native call unless its object cannot be a class | Serializers would pay a call for each field. |
| Have C1 and C2 test the object's class before each such store | This would work, for boxes and enums too. It means building nodes in both compilers of every instance, and discarding what they made before the hooks went in. |
