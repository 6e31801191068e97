# Shared code kept the old value of an overwritten static final

**Found by** an earlier review (K1); a model tester showed it at e0f0cbc.

**Showed as.** A service raised a library's limit through `Unsafe` after 20 calls. Plain `java` saw the new value, and a warm instance did not.

**Cause.** A claim on a static final was taken to stay true, and nothing watched the field.

**Fix.** To overwrite one, a service must ask the VM where it lies. `Tripwires` hooks the three functions that tell: that of `Unsafe`, and JNI's two. From then on no claim on
a static of that class holds. If one has held, the asking thread first takes all compiled code out of use, and claims are checked anew. For a question that came before the
hooks, an instance goes by the traces that a seeder uses.

**Cost.** An instance now changes calls in its copy of `libjvm.so`, as a seeder does, and takes no code where the system forbids that. It loses its code at most once for each such class.

**Left.** [Final fields of objects](final-of-a-public-object-is-trusted.md); an offset that is guessed, or that JVMTI gives after the check; one that was
asked for before the hooks, if the class's lists of members have since been collected and begun anew.

**Test.** `faults/claims/final-overwritten-after-install`: each of the three functions after the install, and `Unsafe` before it.
