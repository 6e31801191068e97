# Reading and fingerprinting a build

**Problem.** Every start must read all class bytes of the build, keep them (only fingerprinted bytes may be loaded), and
hash them before it can ask the cache. Full Lanternpay is 1,589 classes, 16.3 MB, in a jar of 6.2 MB, and the JVM is cold.

All figures: OpenJDK 17, a new JVM pinned to one core of a shared AMD EPYC machine, no class-data archive, median (range) of nine
alternating runs that call `Build.read` and then `Build.fingerprint`.

## Reading

| Reader | Lanternpay | `java.desktop` as a jar (5,534 classes, 21 MB) |
| --- | --- | --- |
| `ZipFile` (commit dac9099) | 186 ms (162-218) | 370 ms (322-426) |
| Our own reader of the central directory | 138 ms (112-159) | 246 ms (219-284) |
| The same, on a jar that is stored, not deflated | 56 ms (45-58) | |
| A folder | 102 ms (83-129) | |

`ZipInputStream` was no faster than `ZipFile` in a prototype, and it ignores the central directory. We keep our own reader:
200 lines for 50-120 ms of every start. Its risk is small, since each class is checked against its CRC, and a test flips every bit of a jar.
What remains is mostly zlib. A service that cares can ship a stored jar (`jar --no-compress`), which has the same fingerprint.

## Hashing

SHA-256 uses the processor's instructions only from code that C2 has compiled. Until then it runs the Java version.

| | Fingerprint, with provider set-up and sorting |
| --- | --- |
| Default thresholds | 174 ms (126-222) |
| `CompileThresholdScaling` of 0.01 for `SHA2::implCompress` | 104 ms (98-138) |

By the compiler's log the hashing itself is then about 30 ms. The rest is the security provider, which the client needs anyway,
and the sort. These did not help beyond the noise: updates of 64 or 512 bytes (I had guessed that more calls would reach C2 sooner,
but the counter that matters is that of the 64-byte block), scaling `DigestBase::implCompressMultiBlock`, excluding
`implCompress0` from compilation, and compiling in the foreground.

An instance with a cache hashes on a thread of its own, which then starts the client. The guest does not wait for it, though on one
core they share the time. A cache-free instance never computes the fingerprint, unless `--stats` asks for it at exit. Computing it anyway would slow the baseline.

## Rejected: a memo

Hash the jar as it is (6 MB), look the fingerprint up in a memo under that hash, and inflate classes when they are loaded. It is safe,
and a prototype's read and hash took about 80 ms, against 240. But a service that loads most of its classes pays most of the
inflating later, and a fresh machine, which is the case that matters, has no memo: it would pay for both hashes. A memo keyed on
path, size and time was never an option, since reproducible builds fix the time. Nor were the jar's CRCs: 32 bits can collide.
[`prepare`](prepared-builds.md) later took this work off a start in another way.

## What else goes in

- **The engine.** Maven digests every class in `instance.jar`, ASM included, and a start reads 32 bytes. Digesting only the runtime
  and the optimizer would let more releases share code, but the list would be wrong one day.
- **The Java release.** The optimizer folds library calls with the host's library. `Double.toString` and the Unicode tables
  differ between 17 and 25, so a value folded on one can be wrong on the other.
- **No option**, because none changes what code is emitted.

## What it costs against a bad cache

On one core the hashing and the cipher's set-up share the guest's time, whether or not a node ever answers. Under heavy outside load the
pieces took: hash 55 ms, security provider 20, the JDK's crypto policy files 30, the cipher 20. That accounts for the delay that
`lab bad-cache` sees. Over the seven faults, the median first response was later than cache-free by:

| Commit | Runs | Delay |
| --- | --- | --- |
| dcb21a8 | 9 | 110 to 168 ms |
| 1ab1d28 | 9 | -27 to 77 ms |
| 1d11e11 | 15 | 79 to 136 ms |

The machine was overloaded each time, and single starts vary by more than the delay. The medians keep to the 200 ms allowed, with little to
spare: a build several times the size of Lanternpay would probably pass it on one core. Hashing at a lower priority should cure that, but would
delay every warm start's pack; it was not tried.
