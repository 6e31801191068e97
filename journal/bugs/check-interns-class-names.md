# The agent interned the names of classes

**Found by** a model, from a model tester's lead.

**Showed as.** `name.intern() == name` was false for the name of a class of the JDK that a claim had, and beside another agent for that of any class loaded before `main`.

**Cause.** `Class.getName` interns its result.

**Fix.** `vm/ClassNames` reads the name from the VM. The build puts it in the place of `getName` in the packages that look at classes.

**Cost.** The names of the JDK's classes are built anew for each use. The agent's own literals are still interned, as any agent's are. They include the names of [the classes that it loads early](../agents-classes-and-names.md#classes).

**Test.** `faults/agent/check-interns-class-names`, which we saw fail without the fix.
