# Kinds of processor

**Problem.** Seeders were held to AVX2, so that one seeder could serve any host, and each entry claimed the instructions that it might use. Model testers with an Intel host found four bugs in that.

- With `--auto-seed`, any instance may seed, so all got `-XX:UseAVX=2`. Lucene then [gave other scores](bugs/service-sees-narrower-vectors.md), and the JVM's stubs [ran at 22 to 45%](bugs/auto-seed-slows-work-that-needs-avx512.md).
- A host that has more than the seeder passed the claim, and so [lost its intrinsics](bugs/shared-code-passes-by-avx512-intrinsics.md) for good.
- Two hosts with the same instructions can have stubs with other contracts, and [one aborted](bugs/sort-from-intel-aborts-on-zen4.md).

## What HotSpot decides by the processor

We read the part of JDK 25's `vm_version_x86.cpp` that sets the flags, and compared all flags on seven processors that `faults/lib/othercpu.c` imitates. We did not read all users of `VM_Version` elsewhere, which is one reason for a rule that needs no such list.

| By | It chooses |
| --- | --- |
| Features | The width of vectors, most intrinsics, and the form of each stub |
| Vendor | About a dozen flags for moves, padding and prefetching, and whether short copies are inlined with masks |
| Vendor and family | The library's sort, and AMD's widest vectors |
| Model | The code for Intel's efficiency cores, Atom and Xeon Phi |
| Stepping | On Intel's model 85, whether AVX-512 is used and how widely. On that and some desktop models, the padding of jumps. |

## Options

Only the last was built. The others were weighed by reading.

| Option | Verdict |
| --- | --- |
| Keep the claim of a subset, and add claims for the sort, for each missing intrinsic and so on | One seeder would serve the most hosts. But each update of the JDK can add a choice that we miss, and a miss is a crash. |
| An equal kind as a claim, and as a hidden cohort | One build for all. But a pack would hold other kinds' variants, seeders would leave out what only another kind has, and the count of lacking methods would miss it. Each needs a fix and a change of the protocol. |
| The kind is part of the fingerprint | Chosen. Elections, packs, `status` and the explanation of a cold start go by the build, so they needed no change. |

The kind is the vendor, family, model, level of AVX and HotSpot's bits for features. It leaves out the stepping, except on model 85, and 14 bits that hypervisors, kernels and microcode turn off on hosts of one model. Of those, HT and ERMS choose only prefetches and `rep stosb`, which run anywhere.

The claim `CpuFeatures` is gone, and so is the seeder's denial of GFNI and five other features. The launcher lost its search for the Vector API, which ran a JVM before some starts.

## What it costs

- Each kind has its own two seeders, its own cold first instances and its own copy of the code, which is about 11 MB for payments. Sapphire Rapids and Emerald Rapids are two kinds, though they could share.
- A seeder with `--seed` serves only its own kind. A fleet of readers needs one on each kind, where one on the oldest used to do.
- A name can now stand for several builds without any mistake of the operator's. So `pin`, `unpin` and `retire` take all builds of one release, as `revoke` did. None of them reaches a kind that first appears later.

## The launcher's other options

| Option | Given to | Verdict |
| --- | --- | --- |
| `-XX:UseAVX=2` | Possible seeders | Removed |
| `-XX:TypeProfileWidth=8` | Possible seeders | Kept. It changes only what profiles hold. Together with two options that are gone, it cost 2% of memory, and [no time that we could measure](choosing-seeders.md#turning-into-a-seeder). |
| `-Xss`, `-XX:ThreadStackSize` | All | Kept. They double the main thread's stack, so only a recursion that would overflow sees them. |
| `-agentpath` for `heap.so` | All | Kept. It adds the agent's room to the heap. That moves [the borders between encodings](../docs/builds.md#heap-sizes) by as much, so a heap just under one is about 3% slower. Without it the service would lose heap. |
| `-agentpath` for the agent, `-Dfleetwarm.*` | All | Kept. They only start the agent. |
| `@conf/java.options` | All | It holds no option. |

A JVM that does seed also changes flags as it runs: thresholds, `EstimateArgEscape`, `EliminateAutoBox` and `ForceUnreachable`. None changes a result. They [cost speed](c2-steady-speed.md), and the code could not be shared without them. The case `auto-seed-slows-work-that-needs-avx512` fails if the launcher sets any other flag than those for stacks, the heap and profiles.

## Code with AVX-512

The relocator asks HotSpot's own decoder where an instruction ends, as HotSpot does when it moves the code, so EVEX needed no change. An EVEX prefix can look like a 64-bit move, which can only cause a refusal. APX has a new prefix for real moves, which our search for addresses does not know, so the agent stays out under `-XX:+UseAPX`. No host here has APX, so that has not run.

I guessed that nothing else depended on AVX2. But the seeder took AVX-512's short copies for loops over vectors, and [left such methods cold](bugs/text-beside-floats-stays-cold.md).

All runs were on one busy Emerald Rapids VM with Temurin 25.0.3.

| Check | Result |
| --- | --- |
| `lab fuzz --java`, 60 programs from 5900, under G1, Serial and Parallel | 11,588 entries, 48,116 installs, no fault |
| 20 loops and copies that C2 can vectorize, with sorts, SHA-3 and Base64, on this host and as Cascade Lake, Zen 3 and Zen 4, and on JDK 21 | Shared, with plain `java`'s answers |
| Payments on one core under G1, one run | 6,699 entries, none refused for an address or an intrinsic. A warm start lost 3.5 s and a plain one 34.8 s, with all answers right. |

These are the speeds of a warm instance with `--auto-seed`, as a share of plain `java`'s beside it, by CPU time in three runs. The testers had 22 to 45% for the first four, about half for ML-KEM, and a third for ChaCha20.

| AES-GCM | Base64 | CRC32C | Sort of `long[]` | ML-KEM | ChaCha20-Poly1305 |
| --- | --- | --- | --- | --- | --- |
| 98 to 100% | 95 to 103% | 97 to 101% | 99 to 100% | 96 to 100% | 97 to 100% |

The first form of those 20 loops gave wrong sums, and so did plain `java`, with another sum in each run. It hashed an array with `Arrays.hashCode` and overwrote it at once. The sum was right with C1 alone, and with `-XX:DisableIntrinsic=_vectorizedHashCode`, but not with AVX2. So that is a bug of C2's. A seeder now [corrects it](bugs/array-is-read-after-a-later-store.md).
