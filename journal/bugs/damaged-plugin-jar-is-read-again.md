# A damaged plugin jar is read again at each search (no bug)

**Found by** a model reviewer, by reading.

**Shows as.** `PluginPath` keeps a jar only once it is whole, so each search for a class reads a damaged one anew.

**Why it is no bug.** That is how a half-copied plugin is found once its copy has ended. It costs time while the jar is damaged, and changes no answer.
To remember the jar by its size and time would miss a copy that fills a file in place.
