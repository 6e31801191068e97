# Showing that each safeguard of machine code is needed

**Problem.** A claim that is never false in any test could be wrong or missing, and nobody would know. The product may have no
switch that skips a check. And a test of a warm start passes just as well when no cached code ran.

**Which code ran.** Our statistics are the product's own word, and say nothing of a single method. HotSpot's compilation log
seemed the obvious witness, but has no line for code that JVMCI installs from Java. `-Xlog:nmethod+install` has one, and only
that line carries an entry point. With the "made not entrant" lines, it tells a test what a method ran before and after its calls.

**How to drop a safeguard.** Three ways were weighed, and only the last was built.

| Way | Against it |
| --- | --- |
| Patch the product's classes, as for the small runtime | The jar is in the fingerprint, so each patch needs a seed of its own: about 28 CPU-seconds each, for 22 kinds. |
| An agent that rewrites `judge` | It cannot reach an assumption, which is bytes that HotSpot reads. |
| Republish altered entries (`Forger`) | It needs `Image.decode`, which `inspect` wanted anyway. One seed serves all kinds. |

Leaving a claim out also leaves its name unresolved, so the code would fail to link and prove nothing. The forger puts a `Present`
in its place. It also files entries under another fingerprint, which shows that claims alone keep out code for another
collector or pointer encoding.

**What each drop does.** Nine kinds of claim and all four assumptions give a wrong answer. Without `VmSetting`, code runs under
another way of locking, and fails. Without `Present`, the entry is malformed. `CpuFeature` is the weak one: the processor has the
instructions that `-XX:UseAVX=1` hides, so all that shows is that the code gets in. A missing class, foreign call, stub or marker
crashes the JVM, a swapped object gives a wrong answer, and a missing method leaves the code uninstalled or dropped.

**What the tests found** was all outside the claims. On JDK 17 and 21 the launcher started `java` inside the loop that read the
JDK's `release` file, so that file was the service's standard input. A seeder could not start with `-m`, for lack of the modules
that Graal needs. A seeder with a reader's key compiled everything before it said so.
