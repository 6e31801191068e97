# Showing that each safeguard of machine code is needed

**Problem.** A claim that is never false in any test could be wrong or missing, and nobody would know. The product may have no
switch that skips a check. And a test of a warm start passes just as well when no cached code ran.

**Which code ran.** Our statistics are the product's own word, and say nothing of a single method. So tests read HotSpot's log:
`-Xlog:nmethod+install` has an entry point only on the lines for cached code, and "made not entrant" tells when that ends. The
driver takes a new method handle every 100 calls. From the 128th, a handle gets code of its own, which may inline the probe.

**Waiting, not timing.** A fixed number of calls does not make an entry: the tap may open later, or C2 may be busy. A test calls
until the seeder's `explain` says "is published" and C2's code has lasted through all the arguments. An instance makes 150 calls:
with 20, no method with a constant handle got code, since the seeder's handle had changed its form. C1 starts at 200.

**How to drop a safeguard.** Three ways were weighed, and only the last was built.

| Way | Against it |
| --- | --- |
| Patch the product's classes, as for the small runtime | The jar is in the fingerprint, so each patch needs a seed of its own. |
| An agent that rewrites `judge` | It cannot reach a dependency or a patch, which are bytes that machine code reads. |
| Republish altered entries (`Forger`) | It needs `Image.decode`, which `inspect` wanted anyway. One seed serves all kinds. |

Leaving a claim out also leaves its name unresolved, so the code would fail to link and prove nothing. The forger puts a `Present`
in its place. A census of the probes' pack fails the tests if it has a kind that no probe drops.

**What each drop does.**

| Dropped | Effect |
| --- | --- |
| 11 of 14 kinds of claim, and the rule that distinct objects stay distinct | A wrong answer. |
| 5 of the 7 kinds of dependency that C2 used | A wrong answer. |
| Each of 15 kinds of patch | A crash or a wrong answer. An empty region shift is only slower, so the forger writes a large one. |
| `Present` | The code cannot be linked. |
| `Linked`, `CpuFeatures` | Only that the code gets in. The processor has the instructions that `-XX:UseAVX=0` hides. |
| `unique_implementor` | The code stays in, and is right: C2 guards that call too. It shows only with `unique_concrete_method_4` dropped as well. |
| `evol_method` | Not probed. |

Flags and encodings are no claims but part of the fingerprint, so their test is that the build is another. Two rules of the seeder
were taken out by hand. With `EstimateArgEscape` on, `UnclaimedIT` gave a wrong answer. With the per-process hashes not hidden, the
entry claimed the seeder's `Enum.hash`, and the instance got no code.

**Two unlike seeders.** They differ in secrets, heap, regions, addresses, the order of their calls and `MALLOC_PERTURB_`. Of about
2,150 routines that both had, 1,508 had equal claims and shape, and 1,089 of those differed. That showed two leaks:

- Nearly every entry carried the eight bytes of the C heap that followed its oop maps. Their size already counts their header.
- HotSpot rounds the table of handlers up to eight bytes, and copies four from C2's arena along. Only one pair showed it, since the
  arenas mostly held the same, and the test passed three times without the fix. So it now asks that those bytes are zero.

Since then 1,372 to 1,410 are equal, in four runs with three collectors, compact headers, wide references and no archive. Another
14 to 26 have other code. In those that were read, two branches or registers had changed places, or a trap had another reason. So
equal bytes cannot be asked of all: the test asks it of all tables beside equal code, of ten methods without even branches, and of
nine in ten of the rest. The order of calls' stubs differs too, so relocations count as shape. In 7 of 14 runs on two cores, one
method had two dependencies the other way round, so they are sorted first.

**Other JDKs.** conda-forge's 25.0.1 and 25.0.2 at first shared nothing, and said so. One does not publish `ciEnv::_task`, their
compiler inlined `nmethod::post_init` and `check_klass_dependency`, and `make_not_entrant` has three signatures in three updates.
`EncodingsIT` tries each JDK whose home is in `FLEETWARM_TEST_JDKS`. Their lists of callers of `ciObject::get_oop` and
`TypeRawPtr::make` are subsets of Temurin's 18 and 11, which `UnrecordedWaysTest` holds with a reason for each.

**Wrong guesses.** A class that has lost an interface was expected to throw on cached code. C2's code makes that call, so the test
now shows that the class's shape keeps the entry out. And hiding a field was expected to free every user of a generated class. A
call that has met only that class tests for it by its profile, so its method has no entry.
