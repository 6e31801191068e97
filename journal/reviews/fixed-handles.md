# Review of handles that only literals fix

A model that wrote none of it read most of 28f8d319, f2f6499c and 7d2491f7. It seeded one program of its own under each of two settings, on one node and with no load.

| A static handle whose field a setting chooses | Result |
| --- | --- |
| By an exception that a helper catches, or that its `finally` swallows | No entry |
| By a loop that swaps two literals | No entry |
| By a store into the helper's parameter, or into an array | No entry |
| The control, with a literal alone | An entry with the same offset under both settings |

One bit still shows. A method that returns a handle which a setting may leave null got an entry when it was null, and none when it was not. That tells as much as the known `secrets/branch-shows-a-private-value`.

`helper-shows-a-settings-choice` passes with its script unchanged.
