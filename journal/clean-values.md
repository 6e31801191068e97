# Folding only what a clean JVM holds

**Problem.** The seeder [analysed the JDK's initializers](secrets-on-the-stock-jvm.md), and then published the value that a field had later. A service that wrote a PIN into one of the
JDK's objects had it published. A new case found the same for a static, a table's element, a handle's offset, a class's modifiers and a concatenation's text. No analysis of an
initializer can see such a write.

A log of all that C2 read in three samples showed how little is at stake, now that shared code loads most of the JDK's statics. It was offsets, handles, `Unsafe`, the gateways between
packages, flags for assertions, and a few dozen other values.

| Option | Result |
| --- | --- |
| Fold nothing of the JDK's, or refuse code that does | [Tried before](bugs/secret-in-a-jdk-internal-is-published.md). C2 crashed, or `ConcurrentHashMap.get` was lost. |
| Ship the analysis's verdicts as a list | Not built. A list of fields says nothing of their present values. |
| Ask a second JVM with the same flags | Not built. A handle's tables fill only when it is used, and the objects at a call site exist only once the service's class has linked it. So rules were needed anyway. It also takes a process and memory in the seeder's container. |
| **Check each value: against the VM's layouts, the site's constants or a short table** | Chosen. A missing row costs a load, and never a secret. It let 21 files go. |

The runs are those of [the large frames](stack-depth.md#large-frames), whose rule was in both.

| | payments | documents | shop |
| --- | --- | --- | --- |
| `recompiled`, before; after | 152; 176 | 146; 146 | 278; 312 |
| Compiles refused as `private` | 23; 4 | 20; 15 | 0; 2 |

Two of the later refusals were for `MethodType.objectOnlyTypes`, which then got a row. The others were for handles of Lucene and Jdbi. Shared code now loads
the statics of the JDK's class-file, text and number packages, and the elements of its tables. It folds `ValueLayout`'s constants, which it did not before.
In one run each on a busy machine, a sum over a `MemorySegment` took 507 ns in a warm instance before, 24 after, and 16 under plain `java`. The samples' speed was not measured.

**Wrong guesses.** I removed the seeder's tripwires, since privacy no longer needs them. `UnclaimedIT` then got no code: `sun.misc.Unsafe` asks where one of its own statics lies, so
no instance trusts that class, and a seeder must know it. And I took the objects at a call site to be out of a service's reach. But `"text" + ""` returns a string that shares its bytes with the site's own.
I still trusted the length that a concatenation keeps, until a model reviewer reached that object through a live stack walk.

**What still shows.** An object's class, and which member a handle reaches. A service that swaps one handle for another shows that choice, as its profile would.

## Libraries' handles

They [are folded now](folding-statics.md). Then they stayed private, but the checks do not depend on who holds a handle. `Layouts.agreesWith` passes any `VarHandle` or field updater whose offset is a field's, and
`Layouts.agreesWithStatic` any offset that follows a class and a name in an initializer, as JCTools' do. What is missing is a rule in `Privacy.ofStatic` that a library's handle reaches
the very member which `NamedMember` finds, so that no setting can have chosen it.

The fall from 23 to 4 in payments is luck, and no gain. C2 happened to compile Jdbi's one-line getter of a field updater first. That hid the static, so its users were shared with
an updater that is no constant. A private handle is refused only if the first compile that meets it sees through it.
