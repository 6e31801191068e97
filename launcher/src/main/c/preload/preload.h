// What libfleetwarm.so and the launcher agree on.
#pragma once

#include <string.h>

#define PRELOAD_NAME "/libfleetwarm.so"
#define PRELOAD_SEPARATORS ": "

// The launcher's first argument. Then come the path of java, that of the file which was started,
// and java's whole command line.
#define PRELOADED "--preloaded"

// Where our library's path ends in a value of LD_PRELOAD, or NULL if it is not there.
static inline const char *end_of_preload(const char *all) {
  while ((all = strstr(all, PRELOAD_NAME))) {
    all += strlen(PRELOAD_NAME);
    if (strchr(PRELOAD_SEPARATORS, *all)) return all;
  }
  return NULL;
}
