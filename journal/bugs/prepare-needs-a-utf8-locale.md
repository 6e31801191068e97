# Prepare needs a utf8 locale

**Showed as.** In the C locale, no AOT cache is made, published or fetched if its folder or the key has a letter outside ASCII in its path.

A model wrote this second case for [another bug](paths-outside-ascii-need-a-utf8-locale.md), whose file has the cause and the fix. It failed without that fix.

**Cost.** In the C locale, code with such a name inside a root now counts for the build.

**Test.** `faults/aot/prepare-needs-a-utf8-locale`.
