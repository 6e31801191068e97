# Keys for readers

An entry can be native code, and every instance held the key that publishes it. A key that nodes merely refuse publishes from is not
enough: thousands of readers share one file, and AES-GCM is symmetric, so any of them on the path to another could seal a pack of its own.
Readers have to check something that only a holder of the fleet key can make, while nodes still seal a pack once and send it from a file.

## What the pieces cost

A new JVM on one core, the JCE already loaded, 21 MB in 140 pieces. Medians of three on a loaded machine, in ms.

| | JDK 17 | JDK 25 |
| --- | --- | --- |
| One Ed25519 verification | 32 | 57 |
| 140 of them | 153 | 462 |
| An X25519 key pair and agreement | 35 | 30 |
| One RSA-3072 public operation | 12 | 5 |
| SHA-256 | 110 | 93 |
| AES-GCM (encrypting) | 443 | 380 |
| AES-CTR | 92 | 107 |
| AES-CTR, 256 bytes a call | 64 | 73 |

## Options

| Option | Verdict |
| --- | --- |
| A key for each reader | It is safe only while no file is shared, and they all will be. |
| Sign each segment | 0.5 s on JDK 25. A reader could still play back segments of a build that was retired for bad code. |
| Sign each answer | A signature on the node for every poll of every follower. |
| RSA for an answer key | 25 ms cheaper than X25519. But the pair has to be derived from the fleet key, which means a prime search of our own, and each request grows by 384 bytes. |
| **X25519 for an answer key, and segments named by their digest** | Chosen. One agreement for each reader and node. Answers are fresh and bound to their request, and they vouch for the segments. |

Only the last was built; the others were judged by the figures above.

The answer already listed its segments' nonces. Making the nonce a keyed digest of the content turned that list into a list of hashes, with
no change to the format or to how nodes keep packs, and instances of 0.1.0 still open such frames by their tag. A GCM tag could not serve:
whoever knows the key can make another content with the same tag.

## It made every start cheaper

I expected hashing to be the price of the feature. But with the digest checked, the tag is redundant, and GCM without its tag is CTR. The JDK
buffers a GCM decryption whole, so its calls stay few and a cold JVM is late in compiling them to the AES instructions; CTR can be fed in small pieces. So
all clients now open segments that way.

`ColdBoot`, in the client's tests: from reading the key to the whole pack, machine code in entries of 4 KiB, one core of an idle AMD EPYC
machine. The medians of seven starts, in each of three alternating rounds, in ms.

| JVM and pack | By tag, fleet key | By digest, fleet key | By digest, reader's key |
| --- | --- | --- | --- |
| Temurin 25, empty | 181, 173, 164 | 166, 203, 179 | 210, 273, 233 |
| Temurin 25, 5 MB | 461, 474, 511 | 485, 519, 465 | 523, 515, 531 |
| Temurin 25, 20 MB | 1,407, 1,130, 1,115 | 874, 947, 1,071 | 869, 1,025, 1,027 |
| OpenJDK 17 with `conf/instance.options`, 2 MB | 185, 193, 207 | 193, 203, 212 | 254, 257, 296 |

It gains about 200 ms at 20 MB and nothing at 5 MB. The small runtime, whose options already force the intrinsics, loses about 10 ms. Of the
170 ms for an empty pack, about 100 are the first `Cipher.getInstance`. Giving JDK 25 the four options for SHA-256 and CTR from
`conf/instance.options` saved 55 to 80 ms at 5 MB, and 0 to 160 ms at 20 MB, on a loaded machine.

Nodes pay with a second sealed copy of each pack on disk. One copy under the readers' key would do for everybody, at the price of instances
of 0.1.0 starting cold during an upgrade.

## Traps

- A node's sealer knows both kinds of key, and a frame names its own. Peers therefore check that a question is under a fleet key, and that an
  answer is under its question's.
- The JDK refuses to encrypt twice in a row under one key and nonce, even the same content. Sealing equal segments takes a new cipher.
