# Serving packs and the feed

## The problem

800 instances ask for the same 5 MB at once, 4,000 more wait for each new entry, and a node must stay
under 1 GB. Compressing a pack takes about a second, so anything done for each client is too much.

## Design

A segment refers to claims and parts by their index in the segments before it, so a pack and its feed
are one chain. A node keeps one such *edition* for each build and cohort, and every reader is somewhere
on it. A boot is answered on the network thread from the edition as it stands.

A follower from another node has a chain that this node does not know. Sending it the pack again is
always right, but 800 followers of a dead node would make a second herd. So its bookmark says where it
is in this node's log, and it gets a short edition from there that all such followers share. In
`ServingTest` that is under 1,000 bytes after a build of 2,000 entries. Two chains can be equal and
yet start at different places in the log, so an edition must fit both the chain and the bookmark.

## Ranking

Counting publishers fails when odd instances come first and in numbers. Ranking by reports alone fails
too: with 50 odd variants and three places, the good one waits until the others have been rejected three
at a time. So the last place goes to the newest variant without reports. Its publisher is an instance
that could use none of the others.

The cap has a price: a pack and its feed do not bring every old variant. Sending the rest through the
feed would keep the promise to the letter, and give each instance ten times the bytes after an unseeded
deploy. A fetch by routine brings them instead.

## Measurements

Five nodes on a shared AMD EPYC machine at a load of about 45, a throwaway load generator, entries of
1.2 KB of code and 40 parts. CPU time of one node for each entry, by thread, from one run each:

| Load | Event loops | Replica | Disk |
| --- | --- | --- | --- |
| One entry a request, 128 clients, 8 loops | 126 µs | 51 µs | 40 µs |
| One entry a request, 256 clients, JVM told it has 2 cores and so 2 loops | 69 µs | 39 µs | 32 µs |
| 32 entries a request, 32 clients, 8 loops | 21 µs | 26 µs | 18 µs |

Requests cost more than entries do, and fewer loops seem to find more work at each wake-up, though the
first two rows differ in clients too. A node now has two to four.

In the same runs, building packs ahead of need took 50 to 75 µs an entry: any pause of 300 ms looked like
the end of seeding. The pause now has to grow with the build.

## Wrong guesses

Packs were assumed to be built within the 2.5 s that a start waits anyway. After `lab faults` killed all
of seven nodes on eight overloaded cores, they said ready and then kept followers waiting up to 3.6 s.
The packs of all builds in use are now begun at once, and `/ready` waits for them.

Netty copies a heap array for every connection, so shared frames need one copy outside the heap. The
first version (54d6627) kept these in a weak map keyed by the array. A copy then outlives its array by
one collection, and the JDK asks for only one when direct memory runs out. This was found by reading, not
by a failure. Since b61ad4e the segment owns its copy.
