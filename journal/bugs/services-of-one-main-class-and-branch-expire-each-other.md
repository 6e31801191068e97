# Two services with one main class and one branch expire each other

**Found by** a model tester, at 74232d59.

**Promise:** O31. With the fleet key, a build that has no name such as `pay-1.4.0` "never expires, and the command warns of it" (docs/retiring.md).

**Severity:** loss. A service's only build is dropped, and `expire` exits with 0 and no warning.

**Trigger:** two services use the fleet key and the name `main`, and their main classes have one name, such as `MainKt`. The one that was seeded first goes unused for the policy's time.

**Cause:** `Lineages.lineagesOf` asks whether a name tells a service only under a framework's launcher. Otherwise any name does, though `revoke` and `pin` take `main` for anybody's.

**Seen:** 2 of 2, once at 9b70304c, and once by hand. In the control the services are named `pay-1.0` and `ledger-1.0`.

**Fix.** The usual names of branches and stages tell no service. We first asked for a version in every name, but then the releases of `cart-main` no longer expired, which they did in 160ad050. So two services with one main class and another common name still displace each other.

**Test.** `faults/cluster/services-of-one-main-class-and-branch-expire-each-other`, which failed before the fix.
