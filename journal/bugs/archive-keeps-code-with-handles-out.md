# Code with lambdas or concatenations did not cross archives of classes

**Showed as.** If only the seeder or only the instance had an AOT cache or a dynamic archive, up to an eighth of the entries were refused for a class's shape.

**Cause.** An archive puts the forms of handles into other classes.

**Fix and cost.** [Those classes have one shape](../across-archives.md), and those that are checked stay loaded.

**Test.** `faults/fingerprint/archive-keeps-code-with-handles-out`.
