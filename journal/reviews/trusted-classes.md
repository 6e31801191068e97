# A review of the claims on trusted classes

A model that did not write [the rule](../trusted-classes.md) tested it. It found no missing claim, and [one bug](../bugs/early-load-reports-a-full-heap.md) in the loading of a descriptor's classes.

## C2's source

We read how types are made in JDK 25's source, and most of that in JDK 21's. Calls, fields and the flow analysis came from OpenJDK's main line at other commits, as we had no copy of those files for either release. Rows marked * rest on memory. We did not read all of C2.

| Where C2 uses a class | Why that is covered |
| --- | --- |
| Finality, subclasses and supertypes of a value's class | They reach the code only through a type, and making one lists the interfaces. |
| An interface in a descriptor, or an array of them | It becomes `Object`. An interface is never final, a leaf, or replaced by a subclass. |
| An abstract class's only subclass; an interface's only implementor | The subclass gets a type, and a dependency names both. |
| A folded field | Its object's class gets a type, which covers the declared class as a supertype. |
| Merges in the flow analysis | They give a common supertype. A class on a path that is not compiled only widens it. |
| A receiver from a profile | A call is bound to it only behind a test. |
| A handle's target | Its arguments and result are cast to types. |
| `Class.cast` and the like on a constant | They make a type, also of an interface. |
| Whether a class is loaded | A loaded one only spares a trap or a test for null. |
| Initialization, handlers, loader constraints | Instructions name these, and their claims are unchanged. |
| Escape analysis of bytecode* | A seeder turns it off. |
| Loops' entries, profiled casts, `Unsafe`'s fields* | They test the value, or make a type. |

The rule reads a field and has no hook, so inlining in a JDK's build cannot hide a use. The disassembly of all five builds that the checks use has that field at the described offset.

## Programs

- **A plugin in three versions,** in which a descriptor's class was an interface with or without a supertype, or an abstract class. Its 23 methods used casts, arrays, copies, merges, handles and a `VarHandle`. All answers were plain `java`'s on JDK 25 and 21. Of the 20 that took an interface, 19 ran shared code in the other versions on 25, and 18 on 21. Code for a class stayed out. `faults/claims/unclaimed-interface-differs` keeps four of them.
- **A loader that logs,** and then succeeds, finds nothing, throws, overflows its stack, calls the method again, or sleeps on a virtual thread. It was asked once, from the same frame and at the same depth, at calls 6,123 to 6,324. Plain `java` asked at calls 5,354 to 6,444, and again every 1,024 calls if the loader threw.
- **The fuzzer** found no fault in 90 programs on JDK 25 and 20 on JDK 21.
- Both new cases passed twice on each JDK under `checks.stall`.
