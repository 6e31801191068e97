# A seeder kept undeployed plugins loaded

**Found by** a model tester. e0f0cbc has it too.

**Showed as.** Under G1, with a marking of over two seconds, ten replaced plugins were all still loaded after five cycles. Plain `java` needed one or two.

**Cause.** A seeder asked for the list of all loaded classes every two seconds, to find proxies, and after each redefinition. That keeps each of them for the marking that is under way.

**Fix.** While G1 marks, the search for proxies waits, and a redefinition drops the verdicts on all classes.

**Cost.** A caller of a new proxy may be compiled once more, and after such a redefinition classes are analysed again.

**Test.** `faults/seeder/seeder-keeps-undeployed-plugins`.
