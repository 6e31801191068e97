# The limits of a request differed from the docs

**Found by** a model that reviewed the code of e0f0cbc.

**Showed as.** A POST without a length got 401 and not 411. A first line of 600 bytes was refused as "longer than 4 KiB".

**Cause.** Only chunked bodies counted as having no length, and the 4 KiB were divided into 512 bytes and the rest.

**Fix.** Any POST needs a length. The first line and the headers may have 4 KiB each.

**Cost.** None.

**Test.** `BadRequestTest.request_atTheLimitsOfItsHead_isTreatedAsDocumented`.
