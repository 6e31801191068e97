# A library's thread keeps an ended seeder's locks (open)

It is what [the fix for services with a library](ended-seeder-with-a-library-keeps-its-locks.md) leaves, and that page has the designs that we did not build. Such a thread also runs on, and can act, until the process ends.

**Test.** `faults/seeder/library-with-a-thread-keeps-a-seeders-locks`, an expected failure.
