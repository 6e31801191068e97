# A static final that a method handle set kept its old value, or was published

**Found by** a model tester, at e054201.

**Showed as.** A service took the JDK's own lookup, and set a library's static final by `findStaticSetter`. A warm instance kept the old limit, and a seeder published the PIN that it had written.

**Cause.** A handle gets its offset from a function of the VM's that no hook watched, and leaves no trace of reflection.

**Fix.** A library's statics are [private now](guarded-final-is-published.md). For the JDK's, and those that `--public` names, `Tripwires` also watches that function for setters of finals.

**Cost.** One more hook.

**Left.** [A setter that was made before the hooks](final-of-a-public-object-is-trusted.md).

**Tests.** `faults/claims/final-overwritten-through-a-handle` and `faults/secrets/final-set-through-a-handle-is-published`.
