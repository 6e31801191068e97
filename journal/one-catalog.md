# One catalog, with a budget

Every chain of segments had a catalog of its own, and so did every fetch of variants. The ledger checked and kept each one's claims apart:
430,000 where 55,000 were distinct. And nothing bounded them, so other instances' publishes could run an idle one out of memory.

Hashing every claim on arrival would give one catalog, but a boot pack is distinct already and is on the path of every start. So the first chain is
appended as it is, and the table for finding equal claims is built only when a second source arrives.

The budget is an eighth of the heap, up to 64 MiB. Starting a fresh catalog when it is spent was considered and not built: one installed entry keeps
its whole catalog alive, so the bound would be lost. Instead entries whose claims do not fit are left. The pack and the feed may fill only three
quarters, and the rest is for routines that the instance asks for. A catalog that is wholly full stays so, and the instance then compiles for itself.

An entry used to point into its segment, so keeping one kept 384 KiB. It now owns a copy of its code, and a runtime can count what it holds.
