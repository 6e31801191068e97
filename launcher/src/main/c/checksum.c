#include "checksum.h"

#include <stdio.h>
#include <string.h>

#include "files.h"
#include "messages.h"
#include "sha256.h"

// It closes the stream, which may be NULL.
static const char *sum_stream(FILE *stream) {
  if (!stream) return NULL;
  const char *sum = sha256_of(stream);
  fclose(stream);
  return sum;
}

const char *sum_file(const char *path) {
  return is_file(path) ? sum_stream(fopen(path, "r")) : NULL;
}

const char *sum_text(const char *text) {
  const char *sum = sum_stream(fmemopen((char *)text, strlen(text) + 1, "r"));
  if (!sum) fail("the launcher is out of memory.");
  return sum;
}
