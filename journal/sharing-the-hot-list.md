# One seeder for each cohort, and a hot list that they divide

**Problem.** Each cohort had two seeders. Both compiled nearly the same list in the same order, and [36% of all compiles](where-the-time-goes.md) were dropped as another seeder's.

The timings of the alternatives follow.
