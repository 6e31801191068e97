# Beside a lone node, `await` passed on an earlier seeder's share

**Found by** a model tester.

**Showed as.** The nearest of three nodes had only itself in `--peers`. A seeder that was started again got no request, and `await` passed with the 100% of the one before.

**Cause.** `Courier.survey` took that node for a majority, so the seeder saw no earlier round, and opened none of its own.

**Fix.** It counts only the answers of a cluster that [the rule for receipts](lone-replacement-passes-for-a-majority.md) accepts.

**Cost.** None.

**Test.** `faults/seeding/await-passes-beside-a-lone-node` and `CourierTest`.
