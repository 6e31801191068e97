# Mending a damaged table

## The problem

RocksDB cannot drop one bad block, so a node set its whole store aside. One bit on each of two nodes then took the majority.

## Options

| Design | Result |
| --- | --- |
| Keep the readable keys | Not built. It needs room for a second store, and both nodes would still count as having lost data. |
| Fetch the lost keys from a peer | Not built. Nothing lists the keys of a bad block, and a node's log and notes have no copy elsewhere. |
| Parity for each table (chosen) | It needs no peer and no new message, and also serves a single node. |

## How it works

A table's pages of 4 KiB are dealt to 16 columns in turn. Its `.parity` file has a checksum of each page and the XOR of each column. That restores one changed or unreadable page in each column, and so any run of up to 60 KiB.

Whoever meets damage mends it and goes on: a start, a read, a compaction or the search for damage. A table is written to only after RocksDB has failed, and counts as mended only once RocksDB's checksums hold. So wrong parity leaves the node where it was without any.

## Wrong guesses

- At first a start mended only the table that RocksDB named. For a changed byte among a table's properties, RocksDB blames the manifest. A store that does not open now has all its tables compared with their parity.

## What is left

Larger damage, a cut table, and damage to the log or the manifest of a stopped node still cost that node its store.
