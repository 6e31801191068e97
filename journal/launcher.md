# The launcher and the class-data archive

**Problem.** A start is timed from the launch of its process, so the launcher and the host JVM's own start count as lost capacity.
The launcher must also build a fresh clone, once, when hundreds of copies start together.
This is about the first launcher, which was all shell. A service now starts through [a compiled one](compiled-launcher.md).

## One script, two places

Maven lays out an installation in `target/fleetwarm/`, with a copy of the script. The script in a checkout compares the sources'
times with a stamp, builds under `flock` if it must, and runs that installation. The copy never builds, and it is the one that tests,
benchmarks and `cluster` start, so an edit during a run cannot start a build under it. The stamp bears the time at which the
build *began*, so that an edit made during a build is not missed.

OpenJDK 17, one core of a shared AMD EPYC machine that was fully loaded by other work; `hyperfine`, mean of 30 runs.

| | |
| --- | --- |
| The installed script alone (`prepare`, with nothing to do), with `taskset` | 8.5 ms, 5.6 ms of it CPU |
| The same from a checkout, which adds a `find` over the sources | 15 ms |
| `fleetwarm run` of an empty program | 81 ms |
| The same without our archive | 161 ms |
| `java -XX:+UseSerialGC` running that program itself | 92 ms |

Help text is a class of its own, and `explain`, `inspect` and `--help` add one `case` each to a start.

## The archive

A static archive (`-Xshare:dump`) from the class list of a training run. It replaces the JDK's own archive, where a dynamic one would sit on top of it;
I did not measure the dynamic kind.

- **What to train on.** The first training run pointed the client at a port that was no node. It missed all of opening a pack. A
  real node would have brought Netty and RocksDB into the list, or needed three processes. So the run has a stand-in node of 100
  lines, and does a cold and then a warm start against it. It also loads every class of `instance.jar`, so a path that training misses
  costs only its JDK classes. A warm start of small Lanternpay loads 9 of its 1,496 classes from outside the archive.
- **When to make it.** Making it at a first start would block that start for seconds, on exactly the fresh machine that we care about. So the
  build and `prepare` make it, and a start that finds none goes without and has it made at the lowest priority.
- **A wrong guess.** I named the archive by the digest of the jar, thinking that stricter than the JVM's own check of size and time. But
  the JVM still makes its check: after a rebuild that gave the same bytes a new time, it refused the archive without a word, and then ran with
  no archive at all, the JDK's included. That was slower than never having had one (218 ms against 127 ms for an empty program). The name now has both,
  and a test looks at where the classes of a start really come from.
- **Relocation.** This JDK 17 maps the archive at a random address by default, which took 12 ms by its log, and makes the pages private to each
  process. `ArchiveRelocationMode=0` turns that off, at the price of address randomization for class metadata.

## A damaged or stale archive

An archive that was cut short killed every start with SIGBUS. Each check below was timed with `hyperfine`, 30 runs on one core.

| Check | Cost | Result |
| --- | --- | --- |
| `-XX:+VerifySharedSpaces` | 4.6 ms | The JVM still dies on a short file. |
| `cksum` of the 14 MB (coreutils 9.1), against a file beside it | 3.5 ms | Chosen. The launcher learns of the damage, so it can have the archive made again. |
| `java --full-version`, in the archive's name | 2.5 ms | Chosen. It starts no JVM, and sees through a shim, whose size and time outlast an upgrade. A slow shim is paid for twice; `JAVA_HOME` avoids that. |

`prepare` also asks the JVM itself, with `-Xshare:on`, which catches another vendor's JDK of the same version.

## Jar

One shaded `instance.jar`, so that there is one file to open, to digest and to match with the archive. Netty and RocksDB are not on an
instance's class path, and the enforcer keeps them out of its modules.

## The archive as built

An instance starts from an archive of parsed and verified classes, which `fleetwarm prepare` makes from a short training run.
An archive serves one JDK and one `instance.jar` at one path, and its name says which, so a stale one is never picked, even behind a shim.
Each start checks it against the checksum beside it. It lies in
`class-data/` in the installation, or in `~/.cache/fleetwarm/` if the installation cannot be written.

Run `prepare` when you install, upgrade the JDK or build an image. If the archive is missing or damaged, an instance starts without it, and
makes it in the background at the lowest priority. That is tried once; `prepare` tries again and shows what went wrong.
