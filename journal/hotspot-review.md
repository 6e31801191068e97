# Reviews of the stock JVM's sharing

Two models that did not write the `hotspot` module have read it, looking for wrong answers, crashes, hangs, leaks, and
anything that a service can see. No person has. The first read the seeder that compiled with Graal, and the second the
code that copies C2's methods, which replaced it.

## The review of Graal's seeder

It was done at d6219ee, and found seven ways to a wrong answer, two leaks of a secret and six other faults. All were fixed.
Its wrong guess was where to look: the caches and markers held, and most wrong answers had nothing to do with sharing.
Graal and C2 read the language differently, in the identity of boxes, in `Math.pow`, and in final statics that change.
That is one reason why entries are now C2's own code. The full account is in this file at d6c36f9.

| It left as known | Now |
| --- | --- |
| Settings made in `main` came too late, as the client started the JDK's networking and security | Fixed. The client uses neither (`LateSettingsIT`). |
| Identity hashes differ from plain java's | Still so. They differ between two runs of plain java with other flags too. |
| A private enum constant gave away its ordinal, and a choice among literals which it was | Fixed: the field is hidden from C2. A private boolean, a private object's class, and whether a number has its default still show. |
| Finals that `Unsafe` or JNI change are folded early | Still so for [what is folded at all](bugs/final-of-a-public-object-is-trusted.md). Code can arrive after two calls, where C2 would take thousands. |
| Classes that entries name stayed loaded | Fixed. Names hold their classes weakly (`UnloadingIT`). |

| It left as unproven | Now |
| --- | --- |
| Intrinsics would skip an agent's changes | The intrinsics are C2's own. Each one's bytecode is claimed, and its method is listed in the code, so a redefinition discards that. |
| `CompileCommand=exclude` did not keep cached code out | It does, for inlined methods too (`Exclusions`). Graal's own options are gone. |
| Exports that are added at run time had no claim | They have: `Exported`. |
| A class that loads during a compile might have no claim | Claims follow C2's own list of the classes that it looked at. |
| No safepoints in counted loops | Gone with Graal. |
| Graal's optimizations were not reviewed | Gone with Graal. C2's are what plain java runs. |

## The review of C2's code

### What was read

- All of the packages `machine`, `vm`, `record`, `capture`, `names`, `claims`, `code`, `install`, `receiver` and `seeder` at
  2875728, and the changes to them in "Hold the JVM's compilers back while code arrives". Not `secrets`, nor `Sweep`.
- HotSpot's source: the constructors of `nmethod`, in openjdk/jdk25u.
- The disassembly of Temurin 25.0.3: the calls of `ciEnv::register_method`, the compile queue and its stale tasks,
  `get_poll_stub`, and how JVMTI's capabilities become flags.
- The sources of `ci` were not at hand, and those of `opto` were not opened. What follows about C2's parser, its
  intrinsics and the stubs is the reviewer's recollection of them, unless a program is named.

### Findings

All are fixed. These were first shown on the code before the fix. The tests are in `LoopholesIT`.

| Fault | What happened | Fix |
| --- | --- | --- |
| A name was bound twice | A mutable call site got a new target, and the old one was collected. The next claim bound the name to the new one, so the old verdicts and the VM's dependency both passed. An instance answered 396 for 594. | A name whose object has gone stays unbound. |
| A computed constant that is null | The VM keeps a marker object for null, which passed for an object that C2 had not looked at. An instance answered `null` for `yes`. | It refuses the entry. |
| A crash without C1 | Under `-XX:-TieredCompilation` an instance asked C1 to compile our own methods. | No compiler is asked that is off. |
| A crash at a seeder's start | C2 measures instructions before it writes them, and `ForceUnreachable` makes some longer. With the flag changed every 2 ms under javac, both of two runs stopped with "shouldn't increase block size". 24 real starts did not hit it, so no test has it. | `Pause` holds C2's threads in the parser while flags change. |
| Interpreted for good | An install cancelled the method's waiting compile, and left it marked as queued. All 20 such methods stayed in the interpreter once they had lost their shared code. | The mark is cleared, as HotSpot's policy does. |
| An inlined method with no claim | If its first instruction becomes a trap, C2 parses none. Its frame is in the code all the same, and the entry was installed where the method had other locals. | Inlined methods are taken from the dependencies too. |
| Classes were loaded early | `Class.forName(Module, String)` loads any class of the boot loader, and only then compares the module. We loaded `LogRecord`, and would have loaded an agent's classes. | The package is checked first. |

These were closed from reading alone, with no program that failed:

- **`-Xbatch` in a seeder.** The reader would wait for a compile while C2 waits for the reader. Such a JVM says that it
  cannot seed. In an instance, a cancelled compile that a thread waits for would have held it until the next one came.
- **Three flags.** Without `UseInlineCaches` code holds indexes of method tables, which differ between processes. Without
  `FoldStableValues` it holds unclaimed zeros, and without `AlwaysRecordEvolDependencies` it does not list what it inlined.
  Such a JVM runs as plain java.
- **Wide vectors.** A VM that keeps to 16 bytes has no safepoint handler for wider ones, even with AVX2. It is claimed.
- **The loader in the code's table of objects** could be named by a static, which in an instance may hold another. The
  code's classes could then be unloaded under it. The two are claimed to be one.
- **Hidden classes** were claimed to differ only if C2 had looked at their `Class` objects.
- **A field behind `Unsafe`** had no claim on its type if only a profile named its class.
- **A trap names a member's class by its number** in the constant pool, which was not in the digest.
- **Linking frees some methods that use `jsr`,** so those of old class files are not named before it.

The flags below also showed that nothing was shared beside JFR. Any agent that asks JVMTI for a capability turns on
`can_walk_any_space`, which was taken for a debugger. The run beside OpenTelemetry had found and fixed that already.

Our wrong guess was that the install and the raw reads were the danger. The worst faults were in what a cache or a
marker means, and in the VM's state around the install: its queue, its flags and which compilers it has.

### What held

- **The install,** by reading. It takes `register_method`'s locks in its order and fills in objects after the last call that
  can block. Each field of the header is copied, zeroed or made anew, and the tables come from the allocator that frees them.
  The objects stay reachable from an array meanwhile, so a concurrent marking cannot miss one.
- **Raw reads,** by reading. A pin keeps a redefined class's old methods, and code is read only in VM state.
- **Resolving,** by reading: access flags, nests and packages are in the shapes, and loader constraints in `Visible`.
  C2 makes no use of sealed classes.
- **Privacy,** by reading. No way was found for a private number, text or length into code, claims, names or labels.
  A layout's offset in a `VarHandle` counts as public, but the handle's private layout hides it first.
- **Flags that may differ.** The program `Intrinsics` (strings, arrays, `Math`, checksums, digests, ciphers) was seeded
  with G1, and run under 31 sets of them: AVX-512, sizes of regions, buffers and the code cache, no tiers, no class unloading,
  deduplication, NMT, JFR, verification. All answers were plain java's. 28 sets installed over 1,100 methods each, and the other
  three rightly took none. Two more seeders, with AVX-512, JFR and 32 MB regions, and with AVX 1 and no tiers, had four
  instances each, all right; the one without the seeder's AVX-512 took no code. conda-forge's 25.0.1 and 25.0.2 passed with three sets. One run each, on one AMD EPYC.

### Known and not fixed

- **The profile shows.** Code tells which branches and cases of a switch the seeder took, whatever decided them.
- **`CompileCommand=BackgroundCompilation`** for a method of the JDK that the reader calls could still stall a seeder.

### Unproven

- Stubs are matched by name and size. That each has one contract on all processors was tried only from AVX 1 up to AVX-512
  on one machine, and not on Intel's, nor with APX.
- A hook changes four bytes of a call that other threads may be running. One that spans two cache lines may not be
  fetched whole.
- The optimizer was not searched for facts that it uses without recording them, beyond the known ones.
