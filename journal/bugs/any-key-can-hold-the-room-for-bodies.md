# Slow bodies kept all the room for requests

**Found by** a model tester.

**Showed as.** 138 connections that had sent one recorded request kept a node from saving and serving, while it said that it was ready.

**Cause.** A connection that had shown a key could send slowly for ever, and nothing took its room back. One recorded frame counted as a key on any number of connections.

**Fix.** When room runs out, a small body displaces any that has been on the wire for a second, and a large one those that are past their usual time. A frame speaks for one open connection.

**Cost.** While the room is full, a publish over a slow link is cut off and sent again.

**Test.** `faults/keys/any-key-can-hold-the-room-for-bodies`.
