# A probe takes the seeder's name

**Shows as.** A `java` probe inherits `--seed --name` from its container, and `await` follows it in place of the service.

**Fix.** A program that inherited its options drops out when it exits with 0, and `--program` keeps it from seeding at all. See [the design](../evidence-for-await.md).
