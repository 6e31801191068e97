# The form of packs and the feed

A build's 3,000 to 6,000 entries refer to about 12 million claims, of which 60,000 are distinct. The pack had to fit 5 MB, the
receiver should neither hash nor copy a claim, the feed should not send a claim twice, and a node has to serve a crowd from bytes
that it compressed and sealed once. Those four pull against failover: a table of small indexes is state that two ends share.

## Options

Only the last was built. The sizes of the others are arithmetic.

| Design | Why not |
| --- | --- |
| Entries as they are stored, parts named by hash | 3,000 entries x 67 parts x 32 bytes is 6.4 MB that does not compress, before any code. |
| Every batch of the feed stands alone | A batch of a hundred entries touches most of the claims, about 2.4 MB raw, ten times a second. |
| The node numbers a build's claims once, for good | A pack leaves variants out, so the feed would refer to claims that the follower never got, or the pack would carry every odd publisher's claims. The numbers mean nothing at another node. |
| One chain of segments: the pack, then the feed | Chosen. |

A chain is named by a hash of its content so far. That one number says which table the follower has, with no session on the node.
Nodes that hold the same entries write the same pack, so a broken download goes on elsewhere: with two of five nodes killed under 800
downloads, clients read 3.26 MB on average, the same as with none killed. Where chains differ the node starts a new one, and the
client a second catalog. That is always right and merely costs the claims once more, so a node may drop any chain at any time.

Boot and feed became one request. I first described the follower's progress as a sum of entry names; the node's vector of log
positions replaced it, because it also says *what* is lacking when two nodes differ.

## Sizes

| | Entries | Stored | Pack or feed |
| --- | --- | --- | --- |
| The lab's synthetic build | 3,000 | 17.2 MB | 3.26 MB in 31 segments; 3.75 MB as a feed of 100 entries a second |
| Full Lanternpay, as a canary's feed, early optimizer | 6,323 | 11.1 MiB | 2.2 MB |
| Full Lanternpay, as a pack, later optimizer | 4,236 | 6.9 MiB | 1.1 MB |

Claims are not prefix-coded in a segment: deflate finds the prefixes, and the reader can then point into the inflated bytes. They are
prefix-coded in a part's chunk, which is hashed and sent uncompressed.

## Sealing

Random 96-bit nonces allow 2^32 messages under a key. 4,000 followers at two polls a second, with the answers, send that many in
three days. Counters need a distinct prefix for each sender, which nothing hands out. XAES-256-GCM takes a 192-bit nonce for two more
AES blocks and a key schedule a message, needs only the JDK's AES, and has published test vectors, which the tests hold.

A shared segment cannot be bound to a request. The answer before it is, and lists the segments' nonces.

## Publishing: a wrong guess

To hash a repeated part once, the client first kept a memo from a part's bytes to its chunk, cleared at 8 MB. Looking up the bytes
means a pass over them anyway. Worse, after each clearing equal parts were new objects, the queue counted them again, and a canary
with slow nodes had 1,056 of 5,773 publishes refused, most likely for that reason. Now every part is hashed, and a weak pool makes equal chunks
one object. A canary with healthy nodes peaked at 235 MB resident against 214 MB cache-free (measured with the memo).
