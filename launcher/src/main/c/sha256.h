// SHA-256, as FIPS 180-4 defines it. journal/aot-key.md says why it is not a library's.
#pragma once

#include <stdio.h>

// Reads the stream to its end, and gives 64 hexadecimal digits, or NULL if a read fails.
const char *sha256_of(FILE *stream);
