# How a routine's claims are cut into parts

**Chosen:** along inlined calls. Each largest call with at most 256 claims is a part; a call with fewer than 8 leaves
them to its caller. A claim belongs to the call that made it first, so the parts of one routine never overlap.

## The problem

Full Lanternpay makes 12.9 million references to 55,500 distinct claims. A part is published, stored, packed and
checked once however many entries have it, so the cut decides all four costs. With one part for each routine a single
canary would publish 500 MB of claims.

## Method

A temporary hook in `ClaimTree` recorded every `add`, `enter` and `exit` of a cache-free run (7.5 million retail
requests, 7,300 compilations, of which about 3,000 are the large routines). A throwaway program cut that one recording
in every way and fed the parts to the real `Part`, `Entry` and `SegmentWriter`, with empty code. So "pack" is the
compressed claims, parts and labels, and "published" is each distinct part once plus every entry. The candidates are
`Partitioner` in commit 28d91f6, where `ClaimTree` itself still cuts by content.

| Cut | Distinct parts | References in them | Parts an entry | Pack, KB | Published, MB |
| --- | --- | --- | --- | --- | --- |
| None: one part a routine | 7,277 | 12,930,188 | 1.0 | 2,283 | 500.5 |
| By content, mean 8 | 90,422 | 1,207,054 | 221.7 | 2,149 | 105.5 |
| By content, mean 16 | 93,388 | 2,570,888 | 113.1 | 2,196 | 132.6 |
| By content, mean 64 | 82,297 | 8,404,574 | 29.9 | 2,455 | 337.2 |
| Sorted by module, one part a module | 4,329 | 129,635 | 17.8 | 886 | 10.0 |
| Sorted by module, cut at every second one by hash | 22,509 | 7,081,899 | 9.4 | 6,678 | 277.4 |
| Bottom up: a call that ends with 16 loose claims is a part | 8,472 | 324,558 | 49.1 | 1,335 | 25.2 |
| The same with 64 | 4,315 | 130,501 | 17.0 | 783 | 9.7 |
| The same with 128 | 7,276 | 12,930,188 | 1.0 | 2,258 | 498.2 |
| Largest subtrees up to 64, overlap allowed | 5,919 | 133,847 | 65.1 | 988 | 21.2 |
| The same up to 256, or 1,024 | 4,315 | 130,501 | 17.0 | 783 | 9.7 |
| **Largest subtrees up to 256, no overlap** | 4,315 | 130,501 | 17.0 | 783 | 9.7 |

Then the two main designs ran for real: three nodes, one canary, and alternating warm starts on one core, with answers
compared with the stock JVM's. Validation is the guest thread's CPU time inside the ledger. (For this the ledger was
given `ThreadMXBean`'s clock.) The machine's other cores were overloaded, so single runs vary by a fifth either way.

| Cut | Boot pack, with code | Validation, ms |
| --- | --- | --- |
| By content, mean 64 | 3.13 MB | 109, 143, 155. Twenty later runs: 119 to 179, median 152. |
| By inlined call | 2.01 MB | 83, 105, 116 |

In the first of the starts by content, no node answered in time, and the instance compiled 2,818 routines itself. That
didn't happen with the other cut; we did not find the cause, but that pack takes 64 times the references to build.

Recording and sealing cost about 55 ns a claim once warm, 4% of the 1.4 µs that compiling took for each. In the
throwaway program, cutting the whole recording took 1.2 s by content and 1.3 s by call. The prototypes that sort or
allow overlap took 3.3 to 4.0 s.

## Why

- **Content-defined chunks were the first guess, and they were wrong.** They work when two inputs have long runs in
  common. Here the common run is one callee, about 109 claims, and its neighbours differ in every routine. Every chunk
  that spans a boundary is unique. Chunks small enough to avoid that cost 32 bytes of name each, 222 times an entry.
- **The bottom-up rule is three lines, but has a cliff.** With its threshold just above the size of the common callee,
  nothing at all is shared. The top-down rule degrades gently: too low a limit makes more, smaller parts.
- **By module ties on Lanternpay** only because each callee there reads one module. It needs a sort, and a key from every
  kind of claim.
- **No overlap** costs nothing here, and lets a ticket count its distinct claims by adding up part sizes.

## Where it loses

On the other two services routines have few claims, and the cut hardly matters. Tidegauge (9 claims a routine) packs
to 179 KB by call or by module, and 181 to 191 KB by content. On Marketstall (27 claims a routine, 11,900 compilations)
nearly every routine is one part: 315,901 references and 12.4 MB published, where the cut by module has 32,256 and
6.6 MB. The packs are alike, 485 and 473 KB.

Two shapes that none of our services has would share badly: thousands of claims made with no inlined call, and callees
whose claims mostly repeat each other's, so that what is left of each depends on their order. Both stay correct, and
cost at worst what `lab validation` shows for no shared parts.

## Also tried

An open-addressed table in place of the recorder's `HashSet`: 51 and 54 ns a claim against 53 and 57. Not worth 50 lines.
