# A node that could not read a pack went on

**Found by** a model that reviewed the code of e0f0cbc.

**Showed as.** Every boot at the node failed, and it logged nothing and stayed ready.

**Cause.** `sendfile` has one error for the file and the socket, and it was taken for the socket's.

**Fix.** After such an error the node reads the file there itself, and exits if that fails.

**Cost.** One read of 64 KiB when a follower hangs up in a download.

**Test.** `faults/disk/unreadable-pack-stays-ready`.
