# A secret from a redefined initializer was published

**Found by** a model tester, at e0f0cbc.

**Showed as.** An agent wove a PIN into an initializer and took the change back. The PIN stood in an entry.

**Cause.** The analysis judged the code that the class had now, which had never run.

**Fix.** The statics of a redefined class are private, and no call into such a class is followed.

**Cost.** Beside an agent that retransforms, the statics of those classes are loaded at run time.

**Test.** `faults/secrets/redefined-initializer-is-published`, and `PublicityTest`.
