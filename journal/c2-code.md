# Sharing C2's own code

The first commit that carried C2's code from one JVM to another through the real command line is 2875728. Graal's last commit is ea861ec.
[How the stock JVM works today](../hotspot/README.md) is in the manual; this file says why.

## The problem

Shared code was Graal's, installed through JVMCI. It is top-tier code to HotSpot, so C2 never replaced it, and an instance stayed at 75 to 83% of
plain `java`'s speed on payments for as long as it lived. Tuning Graal had stopped at 88 to 95% ([that file](hotspot-steady-speed.md)). JVMCI also showed:
it changed flags, refused class-data archives, and needed 29 to 69 MB of the service's heap.

## Options

| Option | What was known | Verdict |
| --- | --- | --- |
| Keep Graal, and let C2 take over later | The fleet still pays for every compile, only later. | The fallback, not needed |
| Copy C2's code, and install it through JVMCI | The prototype did, at 96 to 100%. JVMCI must then be on in every instance, with its flags and its archive. Its installer knows fewer dependencies and relocations than C2 makes. | Not built further |
| A native library in C++ | It needs a compiler in the build, and HotSpot's headers for each JDK. The project is Java. | No |
| Copy C2's code, and install it as C2 does | No flag, no module, no native library. The price is a small assembler, and private symbols of `libjvm.so`. | Chosen |

## What follows from that choice

**Procedures in place of a native library.** A Java thread may be stopped for a collection at any instruction, so nothing that Java reads from the VM
stays true. `machine` assembles short x86 procedures that run in the VM's own thread state, where no safepoint can come between two steps. An install is one
such procedure: under `Compile_lock` it checks the dependencies and the count of redefinitions, makes the `nmethod`, and sets the method's code, in the order of
`ciEnv::register_method`. Everything that can be done in Java is done before it.

**C2's own record, not a scan of the bytecode.** A scan had given wrong answers twice, through hashes that no bytecode shows. The seeder redirects a few call
sites inside `libjvm.so`, and so hears which instructions C2 parsed, which constants it read, and what the code was before its first call patched it.
The compiler thread copies that and goes on. A reader thread makes names and claims of it.

**Hide, and compile again.** A compile that read a private field is refused, the field is marked as one that can change, and C2 is asked again at once.
Waiting until the method was hot again lost it for good, since its callers had inlined it by then.

**A seeder takes no code.** Shared code collects no profile, so whatever C2 compiled on top of it would be worse, and would be handed on.

**What does not travel.** Code for one running loop, and code whose root is a lambda form, a proxy's method or a string concatenation. They travel
inlined, wherever a constant leads to them. An instance's own C2 does the rest, in 2.7 to 5.3% of a plain start's time.

**Settings at their defaults are public.** Lanternpay has 54,000 statics of the form `RATE = settings.number("rate", 17)`. All were private, so C2 loaded
each and divided by it at run time: 20,000 to 30,000 requests a second, against plain `java`'s 300,000. A static with one assignment, one call and one
literal has at most one default, and "it holds its default" is one bit, as a branch on it would be. So that value is claimed in clear, and any other stays private. We did
not take the wider rule "any literal of the build", since a setting could then choose among many.

## Wrong guesses

- *Any loaded class can be turned back into a class file.* The VM asserts that it is linked, and ends the process. An unlinked class has run no code, so it needs no verdict.
- *`can_walk_any_space` marks a debugger.* Any agent that transforms classes sets it, and so nothing was shared beside OpenTelemetry. A seeder now always sets it, which changes
  only what the code says about objects that do not escape.
- *A method's trap count tells a lost bet from code that was displaced.* It counts for the method with the trap, which is often an inlined one. We now keep no such difference, and
  [give chances by time](down-to-the-floor.md).
- *What C2 had loaded, a booting instance has too.* C2 loads the classes in a signature before it compiles. We load nothing, so those entries wait until the service does.
- *Moving every heap above 4 GB costs nothing.* It gave all heap sizes one encoding of references, and cost 2.8 to 4.5% of steady speed on payments.
