# Machine code for the stock JVM: who compiles, and how things are named

The first commit that worked is d6219ee. Time later ones against it.

A throwaway prototype had shown that JVMCI can install another process's code. It had four open problems: class pointers were encoded
differently in the seeder, 5 to 8% of the entries could not be named, a class's name was taken for its identity, and nothing said that
every answer to the compiler had a claim. Each choice below was made from reading JVMCI's and Graal's source; where only one option was
built, this says so.

## Graal beside the JIT, not as the JIT

The prototype made Graal the VM's top tier. That needs `--upgrade-module-path`, which turns class-data sharing off, so the seeder is
another kind of machine than its instances. Here the agent loads Graal into a module layer of its own and calls it as a library. The
seeder keeps C1, C2 and every flag of an instance. It also chooses what to compile and when, rather than the VM's queue.

The seeder installs its own code through the same gate and the same relocation as an instance. I first meant only to publish it. But a
seeder that never runs its code never learns which of its bets lose: on the payments sample about 100 of 5,200 methods are compiled a
second time for that reason.

What went wrong: Graal's intrinsics for its own classes are off unless the boot or platform loader defined them, and 157 of the first 675
compiles failed on an `assert` inside a snippet. One more trust predicate cured it.

## Markers in place of addresses

Graal reads the VM's addresses once, from JVMCI's configuration, and then treats them as numbers. I could patch each place where it emits
one, or give it numbers that can be found afterwards. It gets markers: 64-bit values that no address can be, with room for an addend.
They force the long encodings, so it does not matter whether `libjvm.so` happens to lie near the code cache. A class base that is zero
in the seeder is a marker too, which removes the prototype's crash. The same hook records every flag that Graal reads as a claim, so there
is no list of flags to keep complete, only a list of those that merely tune.

G1's region size follows the heap's. Graal is told 1 MB, the least: a barrier that skips less is right for every size.

## Digests of what the VM has

| Option | Why not |
| --- | --- |
| Trust the fingerprint for the class path | A deploy can replace a jar under a starting JVM, and an agent can rewrite any class. |
| Hash class files in a transformer | It misses hidden classes and later transformers, and makes the VM find the bytes of every archived class. |
| Digest the VM's metadata | Chosen. It covers every class alike, so there is no "outside the fingerprint" to get wrong. |

The VM sorts methods by the address of their names, and numbers call sites in that order. So members are summed in any order, and each
operand is digested by what it means. A method is claimed apart from its class, so an agent that rewrites one method leaves the others warm.

## Paths for objects

The prototype named lambdas by their bytes, and gave up on method handles. Here every object that enters a compile gets the path by which
Graal came to it: a static, a literal or a linked call site, then final fields and stable elements. The instance follows the same path. A
hidden class is "the class of" such a path, and a lambda is named by its site. With that, method handles, `VarHandle`s, string concatenation,
records and pattern switches need no code of their own. Of 5,261 hot methods of the payments sample, one failed to be named; 137 more are
in generated classes or are lambda forms that no constant leads to, and are not tried.

A path can lead to a call site that the instance has not run yet. Waiting for it would keep most entries out of a young process, so the
instance links the site itself when the bootstrap method is one of four in the JDK that run no code of the service's.

## Claims for what was inlined

Graal parses many callees that it then leaves as calls. Claiming all that they mention would load classes for nothing. So claims are noted
under the method being parsed, and kept if that method is in the code. This is the most delicate part, and the review found a wrong answer
in it: see [the review](hotspot-review.md).

## Initialization: claim or check

A claim makes an entry wait; a check costs a load and stops folding. The seeder notes when each class was initialized and when each method
became warm. A class that was initialized no more than five seconds after the method became warm is claimed, and any other is checked.
A class with no initializer left to run is always claimed, since the instance can mark it as initialized unseen. I began with one second,
fearing waits; with twenty, the payments sample had 139 entries out at the end of a start against 138, nearly all because C2 was there first.

## Which statics are public

Nothing on the JVM says where a value came from. The JDK's own code needs field offsets and shifts folded, and a list of such fields would
be long and always out of date. So the seeder reads the class's initializer, and calls a static public if the statement that sets it
uses only literals, arithmetic, the layout questions of `Unsafe` and other such statics. That serves libraries too.
