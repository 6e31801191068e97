# Entries show which way a branch went (open)

**Found by** an earlier review (K23).

**Shows as.** Under `if (ODD_PIN) odd(x); else even(x);` a reader finds an entry for `odd` or one for `even`, and so learns a bit of the PIN.

**Cause.** A seeder compiles what ran, laid out by how often it ran.

**Why no fix is possible.** The case never looks into code: the list of routines tells enough. So evening out the profiles would not help, and neither would refusing methods that branch on
a private static, as the same value may come as an argument, in a field or as the class of an object. What is published must then not depend on what ran at all. That is compiling every method
with no profile, which is not this cache. Only seeders publish, so an instance's values never show, and seeders can be given made-up ones.

**What was narrowed.** With [a key for each service](../service-keys.md), only that service's own key holders and the fleet key's see its entries. `faults/keys/key-reaches-another-service` checks that. An instance must read the entries that it installs, so it cannot be narrowed further.

**Test.** `faults/secrets/branch-shows-a-private-value`, which is expected to fail.
