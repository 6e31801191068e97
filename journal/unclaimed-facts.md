# The facts that have no claim

**Problem.** Three wrong answers at 160ad050 had one cause. Capture inferred what C2 can have used: a name that no loader knows must be a trap, and the JDK's classes never change. This page has the new rule, and each place where capture still makes no claim. A model wrote it.

## The rule

A claim is left out only if C2's own record shows that it did not use the fact, or if HotSpot checks the fact by itself.

| Option | Result |
| --- | --- |
| Hook `ciEnv::get_klass_by_index_impl` and note each answer | Not built. Its callers are in its own source file, so a C++ compiler may inline it, and such a JDK could not seed. |
| **Look where C2 looks, and hold that against its record** | Chosen. A pool's entry and a loader's dictionary never change once they are set. A constraint can, so there any class of that name in the record counts. |
| Claim the JDK's classes only beside another agent | Not built. An agent can attach later, and claiming always was cheap. |
| Refuse all code whose intrinsic is woven | Not built. One woven `Math.min` would leave most methods cold. |
| **Record each intrinsic, and do without one that is woven** | Chosen. It also ends the claims on intrinsics that C2 only looked at. |
| Clear the method's intrinsic in the VM | Not built. The VM's stack walks and its interpreter read that too. |

**Wrong guesses.** We expected hundreds of new claims for each entry, and many waits beside an agent, where we load no class. We also took [a final field that an old class file stores into](#values) for a hole, and wrote its case, which passed at once.

## How each was checked

*Read* means that we opened the function in a public copy of HotSpot's source. `ci/ciEnv.cpp` was read for both JDKs, in openeuler-mirror/bishengjdk-25 and corretto/corretto-21. The other functions were read in one version each, which the search did not always name. *Recalled* means that we did not open it. *Run* names a case.

### Classes by name (`capture/Resolution`)

| No claim | Why none is needed | Checked |
| --- | --- | --- |
| An instruction's class that neither the pool nor the loader has | `get_klass_by_index_impl` links only what `ConstantPool::klass_at_if_loaded` gives, or what the loader's own dictionary has. Both only grow, so neither had it during the compile. Its search of a pool with `has_preresolution` finds only resolved entries. | Read |
| An instruction's class that is not in the record | Each class that C2 gets comes from `get_klass`, which lists it. | Read |
| A handler's class, in the same two cases | `ciExceptionHandler::catch_klass` asks the same function, and takes a class that does not link for an unloaded one. | Read |
| `Visible`, if an archive's pool has the class | The entry claims that the instance's pool has the same class for that instruction. A handler refuses the entry. | Run: `archived-pool-skips-an-initializer` |
| The instance's pool, if the seeder's loader gave the class | An archive resolves only supertypes by itself, and classes of the JDK's three loaders (`is_class_resolution_deterministic`). A namesake of a supertype refuses the entry. | Read; run: `archive-gives-a-supertype-for-a-namesake` |
| A hidden class's own name | The VM resolves that entry to the class itself, which is claimed. | Recalled |
| `Visible`, for the loader that defined the class | The claim on its shape names that loader. | |
| `Visible`, for a name in `java/`, in a descriptor or in a class of the JDK's three loaders | Only the JDK defines such a class (`check_prohibited_package`). A loader of the service's must still have given it for an instruction. | Read |
| A descriptor's class that is not bound, and has no trusted namesake in the record | `get_klass_by_name_impl` has given C2 an unloaded class, or one of which it made no type. With a trusted namesake, the entry claims that or is refused. | Read |
| A descriptor's class of which C2 made no type | See [the trusted classes](trusted-classes.md). A parameter of the compiled method whose class is missing refuses the entry. | Run: `late-parameter-class-crashes` |
| That a constraint stays | It counts only if it is shared with an ancestor, as `purge_loader_constraints` drops one with fewer than two loaders. | Read; run: `constraint-goes-with-its-loader` |
| The constraints of a member's descriptor, if both loaders are bound to one class | Resolving could then add nothing. Otherwise the instruction is claimed to be resolved. | Run: `loader-constraint-skipped` |
| The members of an array class | They are `Object`'s, whose method is claimed if it is inlined or replaced. | Read: `get_instance_klass_for_declared_method_holder` |

### Access

| No claim | Why none is needed | Checked |
| --- | --- | --- |
| `Exported`, within one module, between unnamed modules, or for `java.*` in `java.base` | Those are always readable and exported. Shapes name the module. | Read: the table at `verify_class_access`. Run: both JDKs export each such package, but for one of JDK 21 with the manual's snippets. |
| `Exported`, if the seeder's VM denies the access | `check_klass_accessibility` has failed, as exports only grow. Capture asks the VM too, which hears of an export before the `Module`. If the pool has the class all the same, the instance's pool is claimed. | Read |
| A member's flags and package | Shapes have both. | |
| `Nestmates`, if the VM has not found one host for both | The access has failed in `ciField` or `lookup_method`. | Read |
| `Nestmates`, in the JDK | Its loaders always find the host, whose shape is claimed and lists the members. | |

### Types (`capture/Bets`)

| No claim | Why none is needed | Checked |
| --- | --- | --- |
| The shape of a class that only a profile has | C2 made no type of it. | Run: `untrusted-class-keeps-code-waiting` |
| The shape of a typed class that is hidden or ours | No descriptor can name one. C2 gets it from a constant, from a test in the code or from a dependency, and each of those is claimed. | Recalled |
| The shape of a well-known class that nothing names | All compiles share those views, so the record cannot tell. It is claimed if an instruction, a descriptor of any method in the record, or a constant has it. The VM loads these before any Java agent starts, and a redefinition keeps a shape. | Recalled |
| A field's type, if no instruction names the field | C2 finds such a field only behind `Unsafe`. Code with such an access to a reference claims the fields' types of all classes that it names. | Run: `second-field-behind-unsafe-has-no-claim` |
| Sole subtypes, sole methods, finalizers and call sites' targets | They travel as dependencies, which HotSpot checks at the install and then watches. | Read: `validate_compile_task_dependencies` |
| A method's place in a table | Calls go through inline caches. The fingerprint has the two places that intrinsics read. | Recalled |

### Initialization

| No claim | Why none is needed | Checked |
| --- | --- | --- |
| A class that C2's view has as not initialized | C2 then inlines none of its methods (`should_not_inline`), and links no static call (`get_method_by_index_impl`). A field access or a `new` gets a barrier (`do_field_access`, `do_new`). A call that stays a call is resolved in the instance. | Read |
| The holder of an instance method, other than the compiled one | Its receiver exists. | |
| The classes whose methods an intrinsic skips, other than a static intrinsic's own | Their initializers are the JDK's, and run at their first real use. | |

### Methods (`capture/Instructions`, `capture/Skipped`)

| No claim | Why none is needed | Checked |
| --- | --- | --- |
| An instruction that C2 did not parse | It is behind a trap, and the interpreter runs it. | |
| A callee's bytecode, if it is not inlined | A seeder has no `EstimateArgEscape` and no `EliminateAutoBox`, the two ways in which C2 looks into such a callee. | Recalled |
| An intrinsic that C2 did not use | `make_vm_intrinsic` makes each one a `LibraryIntrinsic`, whose `generate` gives null unless it has replaced the call. The only other replacements are joined chains, which have a hook of their own and claim the methods that `should_delay_string_inlining` lists, and the adapters of handles. | Read; recalled for the others |
| A method that the interpreter replaces too, such as `Math.sqrt` | No tier runs its bytecode. | Run: `intrinsic-skips-a-woven-callee` |
| The calls on a straight way to a throw, behind an intrinsic | The intrinsic traps there, and the interpreter runs them. | Recalled |
| A call site or a constant that is not linked, or is not in the record | C2 has an unloaded method or constant for it, and traps. | Read |
| The VM's adapters for handles | They have no bytecode, and are named by their kind and descriptor. | Read |

A woven method's digest no longer travels as an intrinsic's, because only bytecode that is the JDK's own is claimed there.

### Values

| No claim | Why none is needed | Checked |
| --- | --- | --- |
| A zero in a stable field or array | `ciField::constant_value` does not fold it. | Read |
| The two counts of a handle's test | They are a profile, and the code guards it. | Recalled |
| That no method stores into a folded final | `VmField.read` gives no value for a field that the VM has marked so, and other ways have [their hooks](../hotspot/README.md#when-code-goes-out-again). | Run by hand |

## Not proven

None of these was run.

- **The JDK's loaders are taken to delegate.** A service could define a class in one of the JDK's packages in its own loader, through reflection on `ClassLoader`.
- **A parameter's class that fails to load and then loads,** within one compile.
- C2's optimizer was not searched for facts that it uses with no record of them.

One is known to be wrong: [the message of a call that only shared code has run](bugs/hidden-method-at-a-call-that-only-shared-code-ran.md).

These stood here before. Only the first two have tests.

| Fact | Now |
| --- | --- |
| [A swapped intrinsic](bugs/intrinsic-is-swapped-late.md), and [a store that a redefinition adds](bugs/redefinition-adds-a-store-into-a-final.md) | Hooks hear them. |
| The arithmetic behind Poly1305, for an agent that is attached later | Code with that intrinsic is not shared. |
| An export that the VM has, and its `Module` not yet | Capture asks both. |
| A static intrinsic whose class was initialized after C2 had made its view | It always claims that class to be initialized. |
| The fields that the VM adds to `Class`, which an early native agent could move | Each intrinsic claims that class's shape. The other fields that intrinsics read lie in the classes of the methods that they skip. |
| A plugin's record that lacks its `Record` attribute in the instance | A shape says whether the class is a record. |

## Entries of earlier releases

The fingerprint has a digest of the agent's own classes. So an instance of this release is of another build than any seeder of 160ad050, and never gets an entry that lacks these claims. It inherits only profiles, which are guesses. Instances of 160ad050 keep their bugs until they are upgraded.

## What it costs

`fleetwarm lab compare --shapes small`, with one seeder and one start of each, on a busy AMD machine with Temurin 25.0.3. *Before* is 642e7c48, and *after* has the claims of the first three bugs. A temporary log counted each capture.

| | Payments, before | After | Quotes beside OpenTelemetry, before | After |
| --- | --- | --- | --- | --- |
| Compiles that gave an entry | 6,834 | 6,865 | 13,601 | 13,566 |
| Refused for good, loops aside | 70 (1.0%) | 70 (1.0%) | 132 (1.0%) | 133 (1.0%) |
| Claims in an entry, on average | 37.0 | 38.8 | 45.6 | 46.9 |
| The instance's installs; entries that waited | 6,406; 12 | 6,357; 11 | 13,390; 38 | 13,355; 35 |
| Its distinct claims | 19,404 | 19,653 | 55,484 | 56,391 |
| Its CPU time for checks, in ms | 411 | 489 | 1,293 | 1,404 |
| The pack, in MB | 10.7 | 10.7 | 23.5 | 22.7 |
| Lost at the start, in s | 2.98 | 2.44 | 10.65 | 10.23 |
| Steady speed, in percent of plain `java` | 99 | 108 | 110 | 103 |

No compile was refused or repeated for any of the new reasons. The times are single runs among other loads, and go both ways, so they show no gain or loss. The time for checks rose in both.
