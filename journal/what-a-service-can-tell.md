# What a service can tell

A service must not be able to tell that fleetwarm is there. Nineteen programs showed that it could under Graal, at d6c36f9. This entry
is about showing the same of C2's code: what was tried on it, what broke, and what a service can still notice. A model that had not
written the `hotspot` module wrote these tests.

## A pass can be empty

All nineteen passed on the first shared C2 code, 2875728. But of the five in which cached code may run and that say whether it did, only
one had any. Their seeders live for a second. The hooks went in after the hot method had been compiled; the seeder discarded that code
and waited for the service to call the method again, which it never did.

`Sweep` now asks C2 for what it discards, and at a natural exit for every method with 1,000 calls. Then all five had cached code and
passed. The cost is a seeder's exit, which waits for those compiles for up to 120 s; after SIGTERM it waits for none.

So each test here first shows that an entry is installed, or that it waits and for what, and only then acts. HotSpot's own log says
which code runs. The tests wait for such events and never for a time.

## Faults that variations found

| Fault | What happened | Fix | Test |
| --- | --- | --- | --- |
| A failed link was forgotten | A call failed with `ClassFormatError` or `IllegalAccessError`. The class came later, or its export, so the entry went in. The JVM must throw the same error at that call for good. | An install refuses code in which an instruction has failed to resolve. | `LateClassesIT`, `ExportsIT` |
| A lost bet outlived its loader | An entry that met a subclass in one copy of a plugin was banned for every later copy. | `Installer.Outcome.REFUTED`: it gets another chance with the next loader. | `InstallRacesTest` |
| A small code cache | With 2,496 KB, javac ran under plain `java` and failed beside the agent, for want of room for a method handle's adapter. With 3 MB, a seeder made the VM print its warning on standard output. | Under 16 MB the service runs plain. | `PlainStartIT` |
| A seeder that could compile no more | With its compilers stopped by a full code cache, it waited a minute at its exit. | It waits for no compile then. | `faults/seeder/seeder-runs-out-of-room` |
| A seeder that met a full heap | Its reader ended in silence. As no more compiles came, it would have reported itself mature. Found by reading. | It says that it cannot seed. | `faults/seeder/seeder-runs-out-of-room` |

The failed link was already part of a method's digest, which is why it looked covered. But a claim that holds is final, and this one
can be checked before the call fails. Three fixes were weighed:

- Treat a new entry in the VM's table of resolution errors as a redefinition, and check all claims again. Frameworks probe for optional
  classes while they boot, so that would restart the checks when they cost most.
- Claim that each call has been resolved here. An entry would then wait for every path that its seeder took.
- **Chosen:** look at install time. Once all claims hold, each class has been given and exported, so no call can newly fail. It is one
  `memchr` over a constant pool's tags for each method outside `java.base`. It also refuses code whose seeder had the same failure.

Staying out of a small code cache is blunt. Leaving our own classes to the interpreter would not do, as the JDK's methods that we call are
compiled too, and our first adapters are made before any Java code can look.

## Races of the install

The VM's part of an install is one procedure with no safepoint after it has its locks, so only the steps before and after can be
interleaved. `InstallRacesTest` seeds one method in its own JVM, turns the compilers off, and installs the entry into fresh loaders. The
code holds an object, bets that a class has no subclass, and inlines a method.

- **Each step in turn:** finding the loader, finding the method, each claim, the method by its id, inside the procedure, the install,
  and the lookout. After it comes a full collection, the subclass, three redefinitions around a collection, or the loader's end. The last
  two come both with the classes pinned and in a pause. The test gets inside the procedure by holding its first lock on another thread,
  so the product has no hook for it.
- **At random:** a real `Receiver` looks without a pause while other threads call, collect and do the same, for 48 loaders. It
  also passed with 120.

Both run under G1, the serial and the parallel collector, with the heap verified around each collection; the second has G1's concurrent
cycles. They found no crash and no wrong answer. The second hung at first, which was the lost bet above.

## The heap

Live heap after a full collection, with javac as the service and 3,395 entries, in one run each: 2.7 MB under plain `java`, 4.0 MB in an
instance while code came in, 3.3 MB once it had dropped its names, and 4.8 to 6.1 MB in a seeder. The plan was to hold names by a soft
reference and so yield under pressure. For 1.3 MB that was not built. `TightMemoryIT` runs javac beside 52 MB of ballast in 64.

Beside a service that does next to nothing, an instance took 2.0 MB of metaspace and 1.2 MB of the code cache, and a seeder 3.2 and 2.5 MB.

## The earlier review's unproven points

| Point in [hotspot-review.md](hotspot-review.md) | Now |
| --- | --- |
| An agent's change to an intrinsic | `RedefinedLaterIT`, before and after the install |
| `CompileCommand=exclude` | `ExclusionIT`: also `compileonly`, a command file, and directives at the start and at run time |
| Exports added at run time | `ExportsIT` |
| A class that is loaded during a compile | Claims come from C2's own record, and the VM checks its bets at the install: `InstallRacesTest`. No test loads a class in the middle of a seeder's compile. |
| No safepoint in a counted loop | `EdgesIT`: a collection beside a loop that never ends |
| Graal's options and optimizations | Gone with Graal. `EdgesIT` keeps the inputs that showed them. |

One wrong guess: the first intrinsic that the test changed was `Character.reverseBytes`. The JDK writes class files with it, so the next
lambda failed to link, under plain `java` too.

## What a service can still notice

- The agent's threads, classes and megabytes: in thread dumps, in another agent's transformer, and against a limit on the heap or on
  metaspace that leaves no margin at all.
- Of two live loaders of one class whose first class has one name, only the newer takes code. The other is right, and warms up by itself.
