# Review of woven methods

By a model that wrote none of it. It read 8348bb4d, f7036ddf, 560ea07a, 3b73fa99 and f29c440e, and ran a Byte Buddy agent of its own.

## Settings that showed

The agent bound one setting into each of eight methods, by Byte Buddy's custom mappings.

| Setting | Before | Now |
| --- | --- | --- |
| A text, a large number, or a text behind `invokedynamic` | No entry | No entry |
| `false`, zero, a field of the class, or an argument's place | An entry, which `true` would not have had | No entry |
| A class of the build | An entry that named it | No entry |

Advice with a parameter that the agent binds itself now vouches for nothing. Neither Datadog's agent nor OpenTelemetry's has such advice. Other advice may have the same steps, so wiring is narrower too: a zero only starts a variable or is an array's place, a class is the method's own or in its signature, and a field is one that the advice names.

Static finals that the agent added, with a text and a number, showed neither in entries nor in the node's files.

**Still shown.** C2 looks into a callee that it does not inline, so the caller's entry claims a class of the build that the callee loads. cd585b2e does the same. A weaver that writes the very instructions of wiring by a setting cannot be told from Byte Buddy.

## Methods that stayed cold

The classes of `orders` were saved as each agent had left them, and each woven method was judged.

| Agent | Woven methods | Might travel before | Now |
| --- | --- | --- | --- |
| Datadog 1.68.1 | 223 | 175 | 219 |
| OpenTelemetry 2.34.0 | 508 | 504 | 504 |

No method lost that right. Datadog's advice for executors, futures and virtual threads was not found, since its classes have no `Advice` in their names. Advice that asks for its `Method` also failed in a public method. Datadog's accessors in classes with several added fields still have no entry.

Beside Datadog, an instance of `orders` then installed 2,403 of 2,653 entries, and gave the seeder's 3,000 answers. Nothing was timed.

## No wrong answer was found

Instances gave plain `java`'s answers with other advice, other settings, another order of added fields, no weaving, and a retransformation after shared code had run. A recursion through woven methods in shared code went as deep as the interpreter's.

No ban on inlining is needed for safety, since each capture checks frames and privacy anew. A compile for a loop can end a ban before its method's next try, which costs that try. That was only read.

## The samples

The formatter now covers `orders` and `catalog`, and `samples/lint` runs Error Prone on them. Each caught a planted fault.

The lab compares each status and body with plain `java`'s. For each sample, 2,060 of 2,096 recorded answers had the status 200, 940 were distinct, and every product in them was as `import.sql` says.

## Not checked

OpenTelemetry's woven lambdas, which keep the looser rule for what the JDK generates. Woven methods on virtual threads under load. Proxies with another numbering, beyond the author's case.
