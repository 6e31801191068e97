# What stricter claims cost

Testers found facts without a claim, and shortcuts of C2's that a service could see from a method's first calls. Each has a file in `bugs/`. A changed agent
is another build, as its jar is part of the fingerprint, so no instance takes an entry that an older seeder made.
