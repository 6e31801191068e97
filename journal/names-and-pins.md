# Where names, pins and the seeded share are kept

A pipeline could not tell when a canary was done, and `retire` knew builds only by fingerprint. What it needs to know must survive restarts
and the loss of a minority, and must never call a build seeded whose code is gone.

| Option | Verdict |
| --- | --- |
| A node's local notes, where "last used" is kept | They are not replicated, so a replaced node would forget a pin. |
| A new replicated record | It needs its own log records, catch-up and simulation. |
| Entries of one reserved build | Durable for free, but it only grows, and a retirement would leave the share behind. |
| **Entries of the build itself, under reserved routine names** | Chosen. They are saved, pulled and retired with the code, and the store's format is unchanged. |

Entries only accumulate, so each kind of note merges by its maximum: the highest share, the latest time of a name, and for pins a count that
is odd while pinned. Notes travel in packs and feeds, where the client takes them out. An instance so sees what has been said and does not
repeat it, which keeps 800 instances with one `--name` from writing 800 notes.

A publish names its epoch, and that settles the hard case. A canary that lives through a `retire` still believes its code saved. It sends
shares only in the first epoch that it saw, so nodes take none. It learns that epoch within a second or so of its start; a retirement inside that
second is not noticed.

The highest share was chosen over the latest, because every young instance would pull the latest down. Its weakness is that one narrow burst of
traffic can reach 95%.

An instance whose `--cache` names a minority can save nothing, but the nodes that it reaches store what it sends and pass it on. That is how its
complaint gets into `status`.

Exit statuses stay the guest's unless `--seed` is given: a name is on every instance of a fleet, and none of those may fail because of the cache.
