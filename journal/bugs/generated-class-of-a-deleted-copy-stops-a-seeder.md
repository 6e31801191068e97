# generated-class-of-a-deleted-copy-stops-a-seeder (open)

**Found by** a model.

**Shows as.** A seeder fails await if a generated class has the CodeSource of a true copy of a root's jar, and that copy was deleted at once.

Class: P (another broken promise)

Takes: an unusual setting or program

Promise: J45, copied archives of a root are recognized; docs/builds.md, a class with a root's `CodeSource` is taken for a generated one

Shows: `await` fails with "it has loaded a class from outside its build". Without the proxy, or with 748aea34, the build is seeded.

Cause: `Strays.mayHaveBeenCovered` asks `Namesakes` for the sum of each class with the deleted jar's URL, and a generated class is in no archive.

**Fix.** None yet.

**Test.** `faults/fingerprint/generated-class-of-a-deleted-copy-stops-a-seeder`, which is expected to fail.
