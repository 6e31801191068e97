# Why code runs without its entry

**Problem.** Slow code and local compiles were a quarter of what a warm shop loses, and nobody knew which methods they were.

A temporary log noted when each routine arrived, was wanted, waited, went in and was lost. Each of async-profiler's samples in the interpreter or in C1's code was put down to its method's state at that moment.
The figures are CPU time in ms up to shop's 6,400th answer, on one core of a busy Intel virtual machine. Each is one start.

| The method | While all claims polled | With [all the agent's changes](what-is-left-of-the-agent.md) |
| --- | --- | --- |
| Has an entry that waits for a claim or for our thread | 902, 890, 1,039 | 910 |
| Of that, for a class's shape; for our thread | 626, 643, 715; 153, 115, 184 | 624; 144 |
| Has no entry, as it is trivial, seldom called or generated | 476, 545, 609 | 553 |
| Has not been found in use yet, or its entry has not arrived | 190, 197, 218 | 233 |
| Has lost its shared code | 95, 110, 115 | 111 |
| C1; C2 | 715, 775, 847; 310, 475, 439 | 844; 565 |

Of C1's 3,350 compiles in one start, 880 were of our own methods, 1,430 of trivial methods, 320 of methods whose entries waited, and 600 of others with entries. Half of those last came in the first second.

## The largest cause stays

We expected a wait to end sooner once its claim woke at the class's arrival. That saved the agent's time, and none of the service's: the classes themselves come late. Most are loaded by a later step of the boot or of the first requests, for which [boot variants](boot-variants.md) are the known cure.
Some seem to be named only in descriptors, and loaded only by a request to C2, which a seeder makes and an instance puts off. The dearest was Hibernate's `HibernateMonitoringEvent`, at 70.
To do without such a claim, an instance would have to check the class at the moment when it is defined. That was not built.

## Blind bets

Half of an instance's traps in shop's start were of bets for which C2 has no profile. It takes an array to be of exactly its declared type, moves a test out of a loop's usual branch, or takes a value to be as it was at another instruction.
It learns only from a trap that such a bet is false. A seeder compiles a boot's methods long after their last call, so it never learns, and every instance loses the code.

`record/BlindBets` turns those bets off for a method with fewer than 5,000 calls and turns of loops. It raises the counts of traps that C2 keeps for one compile. A count in the method's profile would have spread to each caller that inlines it, and to the next release.

| Shop, up to the 8,000th answer | Installs lost | The instance's C2 |
| --- | --- | --- |
| All bets, one seeder | 430, 388, 401; 342, 397 | 872, 842, 739; 577, 746 |
| Without those, in pairs with the last two starts above | 238, 239 | 789, 815 |
| Without the bet on null as well, in pairs with the first three | 234, 239, 190 | 604, 574, 788 |

Each row had a seeder of its own, and other changes had landed between them. So **a third fewer installs are lost, and we could not measure a gain in time.** Steady speed was not timed; hot methods are compiled as before.
We kept the bet on null, since without it each implicit test of null becomes an instruction. The last row's pack was 4% larger.

The losses that remain are in methods that the boot makes hot, and on paths that the seeder's traffic did not take.

## Ten minutes, and memory

In ten minutes at about 180 requests a second, shop lost 408 of 15,039 installs before these changes, and 268 of 14,742 after them. That is 2.7 and 1.8%. The agent's threads took 5.1 and 3.7 s. Each is one run with the serial collector, and only the second had huge pages.

After 40,000 answers an instance held 461 MB, and plain `java` 474. After 8,000 it was about 500 against 426, as an instance keeps its entries' bytes until the flood of installs is over.
