# Porting to JDK 21, and beyond

**Nothing of this is built.** It is a model's plan. It rests on the symbols, calls and tables of conda-forge's 21.0.10, the DWARF of Debian 13's `openjdk-21-dbg` (21.0.13), and the constructors in jdk21u's `nmethod.cpp`.
No other source of 21 was read, so step 7 is still whole. Each step ends in something that can be run.

## 1. A second jar

Compile `hotspot` again with `src/main/jdk21`, against JDK 21, and build a `heap.so` from that. `Agent` and the launcher's `jdk.c` choose by version. `javac` 21 refused three lines: two `Inflater`s in a `try`, and `Class.forPrimitiveName`.
It has no `AOT*` flags, so `--aot` does nothing there. `UseCompactObjectHeaders` and `UseObjectMonitorTable` leave `VmSettings`, whose lists should move into the description.

## 2. Numbers

`python3 -m checks.numbers FILE` prints the new values. Of 132 meanings, 98 are the same, 25 have moved and 9 are gone: four of `ResolvedMethodEntry`, two sizes in `nmethod`, `MemTag`, the reason for a discard, and `_is_disable_suspend`.
We hide our classes from agents with that last flag. Try `_is_in_tmp_VTMS_transition`.

## 3. Symbols

24 are missing.

| Kind | Which |
| --- | --- |
| Only renamed | `AllocateHeap`, `os::malloc`, `BufferBlob::create`, `Chunk::next_chop`, `CodeCache::allocate`, `try_transition`; `CompiledMethod` for `nmethod` in `mark`, `set_code`, `unlink_code` and `event`; `CompiledMethod_lock`, `GenCollectedHeap::register_nmethod`, `GenerationPool` |
| One more argument | `find_instance_klass` and `find_instance_or_array_klass` end with a protection domain. `compile_method` and `compile_method_base` have the hot method fourth, so later arguments move to the stack. `Procedure.call` passes only six, and `Hooks.NOT_BLOCKING` would clear the wrong one. |
| Another function | `CodeCache::blobs_do`, which gives all blobs, for `nmethods_do`; `SystemDictionaryShared::get_shared_lambda_proxy_class` |
| Not needed | The two sorting stubs, `ciKlass::prototype_header` |
| Inlined or absent | `inline_unsafe_allocate`, of which only a `.part.0` is left; `translate_receiver_data_from` |

## 4. Published fields

28 of 175 names are missing. Some are renamed: `CompressedOops::_narrow_oop._base`, `CompressedKlassPointers::_narrow_klass._base`, their shifts, `HeapRegion`, `JavaThread::_osthread` and `_poll_data`, and `Abstract_VM_Version::_features`.
Give the description a list of such renamings, for `VmTables` to try after a miss. The nest's fields become unpublished numbers. `Klass::_hash_slot` and `_misc_flags` leave `Shapes`.

## 5. Constant pools

There is no `ResolvedMethodEntry` or `ResolvedFieldEntry`, but there is a `ResolvedIndyEntry`. `VmPool` and `VmSite` need a second reader of rows. Put each reader into its JDK's source folder.

## 6. Compiled methods

- **All is in one block:** header, relocations, code, objects, metadata, scopes, places, dependencies, handlers and null checks. Only the maps lie apart. Keep the entry's four parts, and join them at the install.
  `Relocator` drops relocations and adds metadata, so pad the first, and move all later offsets for the second.
- **The header has addresses** where 25 has offsets: three entry points, two deoptimization handlers, the scopes, and the starts in `CodeBlob`. Each becomes a `Patch.SELF`.
- **The order differs.** The constructor calls `register_nmethod`, `commit` and `finalize_relocations`, and only then copies the handlers and null checks. Copy the code at today's hook, and those two tables at `CODE_IN_USE`.
  The code is already registered by then, so clear the collector's fields, and check the entry barrier's guard.
- **Gaps between the tables hold old bytes of the code cache.** `MEMORY_OF_SCOPES` must zero what `CodeCache::allocate` gives, or an entry leaks them.
- **The cache of places is inside the header.** `Reliances` hangs its list behind that cache's block in 25. Here it can follow the method's last table.

## 7. Hooks and claims

The class base comes only through `mov64`. The three `JUDGED_` hooks' calls lie in `builtin_throw` itself, beside that of `OMITTED_TRACE`, so `Faults` needs reading anew. Calls of the runtime are emitted with a bare `mov64`, so check that `UnmarkedValues` cuts them all.
There is no `AlwaysRecordEvolDependencies`, without which C2 may inline a method and not list it. Find what makes it list them, or refuse such code.

No further function of 21 calls `ciObject::get_oop`, and the same ones fill the record of constants. `GraphKit::gen_stub` is a new caller of `TypeRawPtr::make`. Then read 21's source for each hook, each intrinsic that `capture` allows and each claim.
`secrets/CleanValues`, `instance/JdkClasses`, `vm/VmHandles`, `vm/Accessors` and `wire/CryptoStubs` know the class library and the stubs of 25.

## Newer JDKs

Run `ConformanceTest` and `checks/numbers.py` first. An earlier review found that JDK 27 removes JVMCI, whose tables give us some published names. Those would become unpublished numbers. We did not check that.

## Arm

The description would be one for each JDK and processor. All hooks and procedures are written against `machine/Procedure`, so that class needs a second back end, and they need no change. These know x86 too:
`Native`, `Detours`, `CallSites`, `Hooks`, `Joining`, `Suspension`, `FramedCopy`, `Blob`, `Relocator`, `UnmarkedValues`, `AddressCheck`, `Patching`, `Sampler`, `Frames`, `Processor`, `SharedObject`, `WideStacks` and each number of a system call.
The hard part is that an address spans several instructions, and that calls may go through trampolines. So patches need new kinds, and the search for stray addresses needs a decoder. Installs need a flush of the instruction cache, and
each note that a hook leaves for another thread needs a fence.
