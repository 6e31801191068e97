# Taking a start down towards its floor

[The figures](../docs/figures.md) say where it stands. This file has each change by itself. Unless it says otherwise, numbers are CPU-seconds of single
starts on one core of a shared 32-core AMD EPYC machine, with Temurin 25.0.3 and the serial collector. They are good to about 0.1 s, and were not taken on an idle machine.

## The problem

With C2's code in place of Graal's, payments lost 5.6 s by its own speed, against a floor of 1.6 s and plain `java`'s 41.6 s (b38126b, ten starts). The service itself
lost 2.7 s, C1 1.1, C2 1.0, and our threads 0.75. So the local compilers still cost more than the floor.

## Changes

| Change | Effect | Kept |
| --- | --- | --- |
| C2 never compiles our classes, and C1 compiles the busy ones without a profile after 150 calls | Our main thread, payments: 0.18 s less | Yes |
| A brake: while entries arrive or go in, C1's thresholds are 10 times and C2's 100 times the usual. It lets go 150 ms after the last progress. | C1: payments 1.0 to 0.57, documents 1.17 to 0.77, shop 2.4-3.2 to 1.6-1.7. C2: payments 0.65 to 0.52, shop 1.8 to 0.5-1.1. | Yes |
| The same with 30 times for C1 | Slightly better, within the noise. Code that the cache lacks stays longer in the interpreter. | No |
| A seeder with several cores compiles at a fifth of C2's thresholds | Together with the next row, payments' C1 went from 1.65 to 1.0 and its C2 from 1.13 to 0.65. The seeder's C2 takes 34 to 40 s, not 23. | Only [late](c2-steady-speed.md#when-to-lower-the-thresholds), and not on one core |
| Lost code comes back: at once the first time, then after a sixth of the instance's age. Losses during the start do not count against its three chances. | About 600 of payments' installs are lost and repeated, and 9 given up. Not measured apart from the row above. | Yes |
| Looking for new classes every 12 ms, not 4 | No difference | No |
| Shared methods of over 35 bytes are not inlined by the local C2 | From the first commit on, so not measured by itself | Yes |

We did not give plain `java` the brake. It holds back compiles of code that is about to arrive, and for plain `java` none does. We did not measure that.

## When is a seeder done?

`await` first counted entries: at most one in fifty from the last fifth of the seeder's CPU time. Lanternpay passed after 13 s with 5,400 small methods, before the first
of its 3,000 large flows was hot, and warm starts then ran at 20,000 to 40,000 requests a second. The measure is now the time of both compilers, which sees C1 working
through that tail.

## What is left

In a warm start of shop, 11.3 of 16.2 lost seconds were the service's own: class loading, Spring's boot in the interpreter, and code that waits for its classes.
Our threads took 1.4 s, C1 1.8 and C2 1.5. An AOT cache removes much of the first, but [costs shop steady speed](c2-steady-speed.md#the-aot-cache).
