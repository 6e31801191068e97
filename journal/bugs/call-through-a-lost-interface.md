# Shared code called through an interface that the receiver had lost

**Found by** a model tester, at e0f0cbc.

**Showed as.** `size 3` at the 21st call, where plain `java` throws `IncompatibleClassChangeError`. The fuzzer had met it, and excused it.

**Cause.** `Compile::call_generator` binds the method of a class from the profile, and never asks whether it has the interface that the call names.

**Fix.** A hook has C2 find no method for such a class, so the VM makes the call and throws. The fuzzer has no excuse for JVMs that run only cached code. It
keeps one where HotSpot's own compilers run, as C1's code lets the call through without the agent too.

**Cost.** None for classes that fit their callers.

**What failed.** Refusing by the record: it does not say which class of a profile belongs to which call.

**Test.** `faults/claims/call-through-a-lost-interface`. `ChangedInterfaceIT` again has a seeder that lacks the interface too, and expects cached code to throw.
