# Services of one branch expire each other (open)

**Found by** a model tester, at e8a97240. 642e7c48 has it too.

**Shows as.** Two programs have Tomcat's main class and different code, and both are named `main`. `expire` retires the only build of the one that was seeded first, exits with 0, and gives no warning. It does so for two services with the fleet key, and for a server and a worker with one service's key. With the fleet key and the names `pay-1.0` and `ledger-1.0`, both stay.

**Cause.** `Lineages` takes each stem that is not empty for a service's name, and a name with no version is its own stem. `revoke` asks `BuildName.namesAService`, and refuses the same two builds.

**Test.** `faults/cluster/services-of-one-branch-expire-each-other`, an expected failure. Its programs only borrow the name of Tomcat's class.
