#include "checksum.h"

#include <inttypes.h>
#include <stdio.h>
#include <string.h>

#include "files.h"
#include "messages.h"

enum { LANES = 4, ROWS = 2048 };

// Each step can be undone, so a change of one word always changes the sum.
static uint64_t mixed(uint64_t sum, uint64_t word) {
  sum = (sum ^ word) * 0x9E3779B97F4A7C15u;
  sum = (sum ^ sum >> 32) * 0x9E3779B97F4A7C15u;
  return sum ^ sum >> 29;
}

// It closes the stream, which may be NULL.
static const char *sum_stream(FILE *stream) {
  if (!stream) return NULL;
  static uint64_t block[ROWS][LANES];
  uint64_t a = 0, b = 0, c = 0, d = 0, length = 0;
  for (size_t bytes; (bytes = fread(block, 1, sizeof block, stream)) > 0; length += bytes) {
    memset((char *)block + bytes, 0, -bytes % sizeof *block);
    for (size_t row = 0; row * sizeof *block < bytes; row++) {
      a = mixed(a, block[row][0]);
      b = mixed(b, block[row][1]);
      c = mixed(c, block[row][2]);
      d = mixed(d, block[row][3]);
    }
  }
  bool failed = ferror(stream);
  fclose(stream);
  return failed
             ? NULL
             : format("%016" PRIx64 " %" PRIu64, mixed(mixed(mixed(mixed(0, a), b), c), d), length);
}

const char *sum_file(const char *path) {
  return is_file(path) ? sum_stream(fopen(path, "r")) : NULL;
}

const char *sum_text(const char *text) {
  const char *sum = sum_stream(fmemopen((char *)text, strlen(text) + 1, "r"));
  if (!sum) fail("the launcher is out of memory.");
  return sum;
}
