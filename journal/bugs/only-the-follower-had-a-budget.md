# Only the follower had a budget

**Found by** a model's review.

**Showed as.** A publisher that was told to wait a second came back after 25 ms. Each fetch and bid could ask all nodes, and reports went out whatever the client had just met.

**Cause.** The `Budget` belonged to the follower, and only a race read `Retry-After`.

**Fix.** The tokens go with the `Bearings`, which all clients of a process share. A fetch or a bid pays for each node beyond a minority and one. A publisher pays for each retry that comes sooner than its longest pause, and heeds a named delay. Reports and measurements are left out while there is no token. Which nodes rest stays with each job: a node that is too busy for publishes must not lose its followers. Tools keep asking every node.

**Cost.** After a refusal as busy, or eight quick retries, a publish waits 0.8 to 1.6 s.

**Test.** `BudgetTest`.
