# Review: inherited profiles

A model that did not write it read `heritage`, `VmProfile`, `VmRecord`, `Estate` and `Forebears` at 91ef98d3. No fault test had been changed. It found no wrong answer.

| Finding | Kind |
| --- | --- |
| Stored profiles say more than entries do. They name the rare receivers that C2 never sees, and the hidden statics of every linked class. Counts up to 4 are exact, so a loop over a setting shows its length. Only a publishing key opens them. | Wording |
| `Agenda.feed` asks for a deferred method even while that is queued for C1. The VM ignores the request, and the method waits for the end of the wait. | Speed |
| A node ranks profiles by their seeders' clocks. One that is 90 days ahead turns inheritance off until its build expires. | Speed |

It looked for these and did not find them: a write outside a record's counts and rows, a receiver that C2 would use without a test, a class that is loaded or initialized early, a reused nonce, and a hold of C2 that never ends.
