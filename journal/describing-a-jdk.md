# Describing a JDK

**The problem.** Symbols, numbers and hooks were spread over 70 files. Only two builds of the JDK had ever run, one of them in a single case. A model did all of this work.

## The form

| Option | Cost at a start | A missing line shows | |
| --- | --- | --- | --- |
| A text file, read at the start | Parsing, and a lookup for each use, in a cold interpreter | When it is used | Not built |
| An interface with a class for each JDK | One more class, and calls in place of constants | At compile time | Not built |
| One class of constants, in a source folder for each JDK | None, as javac copies each to where it is used | At compile time | Chosen |

The price is one `hotspot.jar` for each JDK. We need that anyway: the agent calls `jdk.internal.misc.Unsafe`, and its classes are of version 25.
A script did the move. The jar keeps the description's texts, so that `Conformance` can go through them. Published fields stay where they are used: HotSpot describes those itself.

The search for calls now runs as machine code, which pays for the stricter checks below. Reading the symbols and setting an instance's hooks in a fresh JVM took a median of 38.4 ms of CPU time before (31.5 to 45.5), and 35.2 ms
after (30.2 to 49.7), in 21 alternating runs on a busy core. A whole idle start took 301 and 318 ms in 15, with ranges of 279 to 316 and 271 to 333. So we can show no change either way.

## What other builds showed

We listed every caller of every hooked function in five builds of 25: Temurin 25.0.3, conda-forge's 25.0.1 and two of 25.0.2, and Debian 13's 25.0.5.

- **We guessed that inlining would be the trouble, and that Debian's library was stripped. Both were wrong.** The builds differ in two inlined callers, and all have their symbols.
- **An update was the trouble.** 25.0.5 has replaced `ConstantPool::_operands` with two arrays, so the newest JDK 25 got no code at all. Try each quarterly update.
  We then broke 25.0.1 ourselves, by checking two fields that only later updates publish. The new area `jdks` found that.
- **A hook was content with one call in any of its callers.** A copy of a caller, inlined elsewhere, would have gone unheard. That does happen: in conda-forge's 21.0.10, `load_klass` has the `mov64` of
  `decode_klass_not_null`. Now each caller must be accounted for, and a hook names the *hosts* that may have inlined it. The other way was to search the whole library for unknown callers.
  That tells nothing for a callee such as `AllocateHeap`, with 1,259 of them.
- Hosts are listed where the source file has one that matters, for one level or two. A build with link-time optimization could inline further, and none has been tried.
- **An inlined callee ends seeding**, unless its hook only saves time. A second way for each hook would run on no build that we have, and so be untested. We moved those at risk instead, for all JDKs.
  `inline_unsafe_allocate`, which conda-forge's 21 has split, gave way to the virtual `LibraryIntrinsic::generate`. `ciField::initialize_from` gave way to the calls of the two constructors, and the static
  `find_member_field_offset` to its call of `vmindex`. Both cross a source file. Large functions that share a file with their callers remain, such as `compile_method_base` and those that join strings.
- **The first try at that crashed 21.0.10, and would have crashed 25.0.1.** `JVMState` gained a field in later updates of both. `Kits` now lets the VM show that offset, by a call of `bind_map` on blank memory.

The running JVM can vouch for few unpublished numbers. Debian's package of debug symbols has full DWARF, and `checks/numbers.py` found all 132 listed meanings to agree with it. It names those that it leaves out.

## The doctor

A checker of its own would have to copy the launcher's rules, the agent's and the fingerprint, and would drift. So the doctor is a start with `--dry-run` and one property. The price is that each side effect of a start must
ask whether it is being examined. Its case checks that no run, statistics file or traffic is left.

## Runs

On Debian's 25.0.5, the areas agent, aot, claims, secrets, seeder and stack gave 197 passes, 18 open cases and these three failures:

| Case | Why |
| --- | --- |
| `aot-cache-crashes-on-older-processor` | Its control cannot run, as plain `java`'s cache shows no machine code there. |
| `aot-runs-stale-classes-of-a-linked-image` | Its control cannot run. A linked image needs Debian 13's C library, which our machine lacks. |
| `added-heap-is-hidden` | The JDK's own luck; see below. It failed on 25.0.1 too. |

The serial collector grows a full young generation only if a full collection leaves the survivor space empty. `java -XX:+UseSerialGC -XX:MaxRAM=96m -XX:-UseGCOverheadLimit Brim 1000000` holds 44,714 KB on 25.0.5, but 33,563 KB with
`--add-modules=java.instrument`, and 33,705 KB on Temurin. An instance held about 41,700 KB on both. The case now starts that heap whole, so it always asks for the larger amount. With a `heap.so` that does nothing it fails, at 44,244 of 44,704 KB.

The whole suite takes about 320 core-minutes, so CI runs only the hooks' cases on the other builds. Debian's is not among them, because it needs `debootstrap`, and Debian keeps no old version that we could pin.
