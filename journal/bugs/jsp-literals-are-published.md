# A JSP's literals were published

**Found by** a model tester, at e0f0cbc.

**Showed as.** A key that an entry point had written into a page stood in the page's entry.

**Cause.** A loose class file counted as generated only if its time was after the start, and Jasper gives a class the time of its page.

**Fix.** `Coverage` holds the checksum and size of each class and nested jar that went into a seeder's fingerprint, and `Originals` accepts no other file unless `--public` names the class. No file's time of writing counts any more.

**Cost.** Pages that Tomcat compiles are not shared. Precompile them into the WAR.

**Test.** `faults/secrets/jsp-literals-are-published`, and `ProvenanceTest`.
