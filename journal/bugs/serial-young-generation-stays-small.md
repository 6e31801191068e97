# A serial heap's young generation stays small (open)

**Found by** a model, which ran `added-heap-is-hidden` again in the form that 381612e8 had eased.

**Shows as.** On conda-forge's three builds of JDK 25, plain `java` holds 44,714 kB and an instance about 41,450. On Temurin it did not show with any of 17 sizes.

**Cause.** HotSpot grows that generation only if its survivor spaces happen to be empty after a full collection. [A few kilobytes decide that](../describing-a-jdk.md#runs), under plain `java` too.

**Fix.** None was built. To start the generation whole, or to add its missing part to the old one, would cost every such service up to a third of its heap in resident memory.

**Test.** `faults/agent/serial-young-generation-stays-small`, which is expected to fail.
