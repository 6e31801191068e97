# A review of the stock JVM's recording

A model that did not write the `hotspot` module read it at d6219ee, looking for answers that reach the code without a
claim, for private values and addresses that travel, and for anything that a guest can see. No person has reviewed it.
It found seven ways to a wrong answer, two leaks of a secret and six other faults. All are fixed.
The review covers one version of Graal, 25.0.3; another needs it again.

## What was read

- All of the packages `graal`, `names`, `claims`, `vm` and `code`, and of `instance` and `seeder` all but `Explainer`,
  `Role` and `Job`.
- JVMCI in Temurin 25.0.3: most of its constant pool and resolved types, and its constant reflection.
- Graal: the parser's handling of calls, fields, types and constants; HotSpot's intrinsics; constant fields;
  devirtualization; boxes; `Math`; `Unsafe` accesses. For the rest, a search for the callers of each risky JVMCI method.
- HotSpot, in snapshots older than 25: the registration of JVMCI code, and its check for redefined methods.

The result is a table of all that Graal can ask, hotspot/src/test/resources/questions.md. `QuestionsTest` holds it
against the JDK, Graal's jar and our providers.

## Findings

Each was first shown with a seeder and an instance, on the code before its fix.

| Fault | What happened | Fix | Test |
| --- | --- | --- | --- |
| A constant was renamed by a method that was not inlined | A static held `"fast"`, and so did a literal in a callee. The literal became its name, the claim that tied the two went with the callee, and an instance with `"safe"` answered `"fast"`. | An object keeps its first name. | `UnclaimedIT`, `mode` |
| Hidden classes that are alike | Graal folded `A == B` by their classes. In the instance both paths led to one object. | Those of one shape are claimed to differ. | `twins` |
| A field behind an `Unsafe` offset | Its type had no claim, and `instanceof` was folded for another version of that type. | `LateFields` | `throughUnsafe` |
| Boxes compared by value | `Long == Long` was true for 255, and `Boolean.valueOf(true)` equalled a `new Boolean(true)`. | `Boxes` | `SemanticsIT`, `boxes`, `heldBoxes`, `sentinel` |
| `Math.pow` simplified | `pow(x, -1)` became `1 / x`, which rounds otherwise, and `pow(-0.0, 0.5)` changed its sign. | `MathCalls` | `reciprocals`, `rootOfZero` |
| `Math` under `-XX:-InlineMathNatives` | Cached code kept the intrinsics' rounding. | Such a JVM runs as plain java. | `SemanticsIT` |
| Final statics that change | A class file of Java 8 may set one in any method. C2 knows that; Graal folded it. | `Reassigned` | `reassigned` |
| A secret through an array | `a[0] = secret; PIN = a[0];` made `PIN` public, so its value was in a claim and in the code. | No element of an array is open. | `UnclaimedIT`, `secretViaArray` |
| A secret across a branch | So did `copy = PIN = c ? secret : 0`, since the stack was taken for empty at a join. | The height is carried along branches. | `secretViaBranch` |
| A seeder ran an initializer | To lower a call of `Math`, Graal reads the method's annotations, and so initialized an enum in one. | `MathCalls` | `SemanticsIT`, `annotated` |
| The guard for an initializer never gave up | While an initializer called a method in a loop, each call deoptimized: 376 ms for a million calls, against 24 ms under plain java and 26 ms now. One run each. | HotSpot drops the code at the hundredth trap. | `tableSize` |
| A seeder kept every class | With 60,000 throwaway classes and 100 MB of metaspace, only the seeder ran out. | It watches a class of the guest's own loaders only once that is warm. | `UnloadingIT` |
| A debugger found no locals | Three of four were gone from a frame. | A JVM whose agent can read locals runs as plain java. | `UnclaimedIT` |

Two more:

- **The address check refused `pow` by chance.** In one test run no caller of `Math.pow` got code. Its stub has 44 runs
  of bytes that read as `0x00007f…`, and a seeder may have memory there. That run left no trace of its cause, so this is
  the likely one. The check now looks only where 64 bits can stand (`AddressCheckTest`).
- **`--add-opens` was not in the fingerprint,** though it decides which classes link. Found by reading.

Closed from reading alone, with no program that failed: the size of the `Integer` cache, which Graal reads from a system
property, is claimed; a method handle whose target is one of the VM's adapters is not followed; Graal's assertions,
which read annotations too, stay off under `-ea`.

### The choice for boxes

The language lets `valueOf` share any box, so Graal is within its rights. But services do compare boxes with `==` by
mistake, and an answer that changes when cached code arrives is the worst kind. Three designs were weighed, and one built:

- Protect only boxes that flow into `==`. That misses flows through objects that escape analysis removes, and boxes that
  Graal copies or merges.
- Turn the intrinsic off. Then even a box that is unboxed at once is allocated.
- **Chosen:** every box keeps its identity, unless it is only unboxed or stands only in frame states.

As a measure of allocation that a busy machine does not disturb, we counted young collections of 32 MB over a sample's
traffic, twice each, before and after all these fixes: payments 127 and 126 both times, documents 103 before and 104 after.
Speed was not measured.

## What held

- **Vtable indexes.** Graal 25 makes no `LoadMethodNode`, and the one other use is off.
- **Snippets and stubs.** They read through one shared recording, which every entry takes after its code is made.
- **The guard for an initializer.** Its read is an acquiring one, so no load floats above it, and escape analysis leaves it.
- **Flags.** One program of strings, arrays, ciphers, checksums, exceptions and virtual threads that yield inside monitors was
  seeded once, and run under each of 304 changed flags; with 261 of them it got cached code. Only `InlineMathNatives`
  gave another answer than plain java, none crashed, and one hung (see below). It was also right when seeder and instance both had compact
  headers, the older locking, the parallel collector, a based heap or no compressed references.
- **Redefinition.** Beside an agent that retransformed four classes every 10 ms, 15 instances of that program gave the
  right answer, and their seeder ran to its end. HotSpot refuses code for a method that has been replaced.

Our wrong guess was where to look. The caches and markers, which seemed the most fragile, held. Most wrong answers had
nothing to do with sharing: Graal and C2 read the language differently.

## Known and not fixed

- **Settings made in `main` can come too late.** The client starts the JDK's networking and security, which read their
  properties once. Set with `System.setProperty` a second after the start, `java.net.preferIPv4Stack`,
  `jdk.net.hosts.file` and `java.security.properties` had no effect. They work as `-D` flags.
- **Identity hashes differ** from plain java's, and so may the order of a `HashMap` keyed by them.
- **A private enum constant gives away its ordinal,** and a static that is one of several literals gives away which.
- **Finals that are changed by `Unsafe` or JNI** are folded, as by C2, but after 8 calls and not thousands.
- **Classes that entries name stay loaded,** and in a seeder those that were warm.

## Unproven

These follow from reading, and no program was written for them:

- Graal's intrinsics replace some JDK methods that C2 compiles from bytecode. An agent's changes to those would be skipped.
- `-XX:CompileCommand=exclude` does not keep cached code out, and `-Djdk.graal.*` in a seeder changes its code unclaimed.
- Exports that an agent or the service adds at run time are not claimed.
- A class that is loaded during a compile, between our note of a type and Graal's own lookup, may have no claim.
- Graal leaves safepoints out of counted loops, so a long one can delay a collection more than under C2.
- Graal's optimizations themselves were not reviewed. Other differences from C2 are likely, and only a fuzzer will find them.
