# A redefinition can add a store into a final static (open)

**Found by** a model that listed [the facts with no claim](../unclaimed-facts.md). Another wrote the case.

**Shows as.** An agent redefines a class of a file before version 53, so that a method stores into one of its final statics. The interpreter then reads 175, and shared code keeps 150.

**Cause.** The VM marks a final that a method stores into when it links the class, and we fold no such field. A redefinition discards only the code that holds a method of that class, and not the code that has folded one of its fields.

**Not built.** To fold no static of an old class file would slow Netty and Guava, whose offsets are such fields. An entry could list a method of each such class, so that any redefinition discards it, and then trust none of that class's fields again. But agents retransform such classes as they start, and those entries would be lost for a store that no known agent adds.

**Test.** `faults/claims/redefinition-adds-a-store-into-a-final`, an expected failure.
