# A final that reflection had set was published

**Found by** a model tester, at e0f0cbc.

**Showed as.** A PIN that a binder put into an enum's field, or any object's under `TrustFinalNonStaticFields`, stood in an entry.

**Cause.** Enums counted as safe from reflection, and all that C2 read from a public object was public.

**Fix.** Only the finals of records, hidden classes and the JDK are taken to be as constructed, unless `--public` names the field.

**Cost.** A static that is computed from an enum's own fields is private.

**Test.** `faults/secrets/final-set-by-reflection-is-published`, and `PublicityTest`.
