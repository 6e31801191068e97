# A compiled launcher

**Problem.** The launcher was 996 lines of shell. A shell drops variables, changes the first argument, and can stop before the script's first line. Many images have none, and the way in for them,
`JDK_JAVA_OPTIONS`, could check nothing. Six cases were open for these reasons, and 157 lines did nothing but repair the environment.

## What decides

| Option | Result |
| --- | --- |
| A JVM decides, and a tiny executable only calls `execve` | Not built. An empty JVM [takes 51 ms](starting-the-agent.md), which is a quarter of what a start may lose, and the service's JVM may be too old to run our classes. |
| `prepare` decides, and writes an `@file` | Not built. Variables and arguments differ from start to start, and an unchanged image has run no `prepare`. |
| All commands in C | Not built. Nodes and the small runtime would need a C compiler, and one archive would no longer serve all systems. |
| **C for a service's JVM, and the old script for our own JVMs** | Chosen. |

So all that must be decided before a service's JVM exists is in C: which options forbid an agent, and whether an AOT cache still fits. Whatever a JVM survives is left to the agent, and `AotSources`
still reads the jars in Java. `prepare --aot` could afford Java, but it shares its option reader and checksums with the start, so it stayed beside them.

That is about 1,600 lines of C with headers, in place of 716 of shell. We had expected to delete more than we added, and did not. Two small things now exist twice:
the search for the real `java`, since the scripts must work without C, and the splitting of `FLEETWARM_OPTIONS`, since an agent may start without the launcher.

Medians of 40 alternating runs, with `/bin/true` in the JVM's place, on three cores of an AMD EPYC machine with a load of about 55. The program alone took 1.3 ms.

| `fleetwarm java` | ad5bf258 | Compiled |
| --- | --- | --- |
| Installed | 14.5 ms | 1.8 ms |
| In a checkout, which first looks for changed sources | 22.8 ms | 16.0 ms |
| Installed, with `--aot` and a jar of 120 MB | 71 ms | 49 ms |

The AOT key has a checksum of our own, of 64 bits. `cksum` is absent from such images, a library for it would be one more thing to install, and the processor's CRC instruction is missing on some virtual machines.
Like `cksum`, it guards against accidents and not against a forger.

## The script in a checkout

No binary is committed, so `./fleetwarm` stays a script, and must get its first environment past the shell.

- A descriptor on `/proc/self/environ` is empty once the process has called `execve`.
- Numbered variables, as before, need room for two copies. A temporary file would put passwords on a disk, and take a descriptor that the service may have been given.
- **A forked child of the shell** still has the first environment. The launcher reads it from `/proc`, and ends and reaps the child. This needs no file, descriptor or room.

Without a compiled launcher or `/proc`, the script restores what `export -p` showed. Our first version lost `PATH` there under bash, whose `declare -x` makes local variables within a function.

The script names bash, because dash stops for `OPTIND=x` and for few descriptors. That costs two things. A checkout without `/bin/bash` needs `sh ./fleetwarm`, and bash warns once if `LC_ALL` names a locale that is not installed.

## A variable for an unchanged command

| Variable | Result |
| --- | --- |
| `JDK_JAVA_OPTIONS` or `JAVA_TOOL_OPTIONS` with our agent | The JVM [stops in some cases](bugs/variable-stops-the-start.md) before any code of ours runs. |
| The same with a native agent that starts the launcher | Not built. A JVM that writes an archive refuses a native agent too. |
| `PATH` | It works, but a pod cannot add to the image's `PATH`, and many images name `java` by its whole path. |
| **`LD_PRELOAD`** | Chosen. The library runs before the JDK has read an option, and starts the launcher with the same command line. |

The library names no C library, and calls only functions that glibc and musl both have. It was tried with Temurin 25 and Debian's JDK 17. For musl it was tried only with a small program that stands for `java`.

## Names in any locale

Starting the tools in a UTF-8 locale would depend on one being installed. Reading all arguments as UTF-8 would, in a Latin-1 locale, send `--data` to another folder. So the JVM still decodes the arguments,
and the script also tells the bytes of each word that is not ASCII. Only names are taken from those bytes.

## Packaging

`distribution/` lays out the product, and needs nothing of the lab. The lab's tests run that layout, so the lab is built later. But the archive holds the demo, which is the lab's.
So the lab still calls two of that module's targets: one adds its jars, and one makes the archive.
