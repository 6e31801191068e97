# Releases with a date in their tag never expire, and `expire` does not warn

**Found by** a model tester, at 74232d59.

**Promise:** O31. `expire` follows the policy. A build whose version has another form never expires, "and the command warns of it" (docs/retiring.md).

**Severity:** false success. The hourly job exits with 0 and says "no build has expired", while each day's or month's last release stays for good and fills the quota.

**Trigger:** names such as `team/shop:20270110-81be07a` or `pay-2027-01-10-8`, with a service's key and a framework's launcher, or with the fleet key. The chart gives such names to pods with such tags. By reading, the fleet key needs no launcher for this.

**Cause:** `BuildName.stemOf` cuts only the last part, so the date stays in the stem and makes a service of its own. `Lineages.isAlone` warns of a stem that looks like a version only if it is the whole name.

**Seen:** both forms 2 of 2, once at 9b70304c. The control, with a commit alone for a tag, expires.

**Fix.** A date, with a time, number or commit behind it, is a version. `expire` also warns of any stem that holds a year, a long number or a commit.

**Test.** `faults/cluster/dated-tags-never-expire-unwarned`, which failed before the fix, and `LineagesTest`.
