# Review: the fixes of the repair and the packs

By a model that wrote none of it, in a few minutes. It found no wrong answer, crash or loss, and changed no code.

## Changed fault tests

- **`huge-pages-suit-the-host-and-the-limit`** (250f6bd8, bb1d8940). Its steps about the room under a limit went with that rule, and each kind of limit now expects small pages. It fakes the host's settings, but not the size of its memory, so it needs a host with more than 1 GiB. It passed once here.
- **`auto-seed-slows-work-that-needs-avx512`** (97a3c8a2). Both sides now get small pages, and it compares the same flags as before. It passed once here.
- **`hot-code-lies-among-cold`** (97a3c8a2). Its limits are the same, but it now gets a new pack from a restarted node. So it no longer covers a running node that sorts a late heat map into its pack.
- **`savings-miss-a-slow-build`** (2deb453b). Its bound on shared code is the same, and a missing gauge does not meet it. The count of controls in `status` had to be right at once, and now has 600 s.
- **`census.py`** (2deb453b). It tells threads apart by their starts, and fails if the log has none. All five of its callers log them.

## Product fixes

It read the product's diffs of 2deb453b, 66041429, df117f74, d6e64c6a, b46c1bc3, 3f6e7426, a3801897, 7cb89f47, 2097a80d, efc61b2f and d8aa7dbe, and little of the code around them. Two doubts come from reading alone:

- 2097a80d also counts second tries that find room. After twelve of those, a service's first real `OutOfMemoryError` in a copy may lack the copy's frames.
- Since df117f74, the pace holds back no publish that took 2 s to arrive. The node's own clock says so, and a node that is slow to read its sockets may take fast links for thin ones.

`cluster` reads its nodes' output one after another (a3801897), so a full pipe might stall it. Three nodes became ready with and without `-verbose:class`. The nodes' own options turn that log off, so no pipe was filled.

## Not checked

The fixes' own tests, the other changed cases, JDK 21, and any other host.
