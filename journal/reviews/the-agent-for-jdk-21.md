# The agent for JDK 21

A model that had written only its parts on the class library reviewed it, at 9be31748. It read `Header`, `Assembly`, `Parts` and `VmCode` and each use of `Make`, with the source of 21.0.13 at hand.
It then seeded a program of 24 idioms on conda-forge's 21.0.10, and started it with 11 sets of options. Five took code, and six rightly took none. It found no wrong answer.

| Finding | |
| --- | --- |
| On 21 the fuzzer takes `AbstractMethodError` and `IncompatibleClassChangeError` for the same, if a receiver has no one method. | That is less strict, and belongs among the known differences. |
| With `-Djava.security.manager` the line on standard error is a bare `AccessControlException`. | The service does run as plain `java`. |

Both went to the author. The fault cases that were changed to run on 21 are as strict as before. They set a property in place of an option that 21 lacks, or call `end` in place of `close`.

The reviewer then read the fuzzer's new form. It excuses that one difference only on 21, and only in roles whose own C2 compiles the programs. Roles that run shared code alone are as strict as on 25.
