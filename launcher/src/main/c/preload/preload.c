// libfleetwarm.so. In LD_PRELOAD, it hands each start of "java" to the launcher before the JDK has
// read an option, and does nothing in other programs. It names no C library and takes the
// program's own, so one file serves glibc and musl. If anything fails, java starts as it would.
#include "preload.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

// Only the JDK's commands have the first, and before glibc 2.34 few programs had the second.
extern int JLI_Launch(void) __attribute__((weak));
#pragma weak dladdr

enum { OWN_WORDS = 3 };

// musl gives a constructor no arguments. Returns NULL if it cannot read them all.
static char *read_command_line(size_t *length) {
  int descriptor = open("/proc/self/cmdline", O_RDONLY);
  if (descriptor < 0) return NULL;
  char *line = NULL;
  size_t room = 0;
  ssize_t more = 1;
  for (*length = 0; more > 0; *length += (size_t)more) {
    char *larger = *length < room ? line : realloc(line, room = 2 * room + 4096);
    if (!larger) break;
    line = larger;
    more = read(descriptor, line + *length, room - *length);
  }
  close(descriptor);
  if (more == 0 && *length > 0 && line[*length - 1] == '\0') return line;
  free(line);
  return NULL;
}

static void hand_over(char *launcher, char *java) {
  size_t length, count = OWN_WORDS;
  char *line = read_command_line(&length);
  char **words = line ? calloc(OWN_WORDS + length + 1, sizeof *words) : NULL;
  if (words) {
    words[0] = launcher;
    words[1] = PRELOADED;
    words[2] = java;
    for (size_t at = 0; at < length; at += strlen(line + at) + 1) words[count++] = line + at;
    execv(launcher, words);
  }
  free(words);
  free(line);
}

__attribute__((constructor)) static void start(void) {
  if (!JLI_Launch || !dladdr) return;
  // The launcher takes us out of this variable. Loaded in another way, we would loop for ever.
  const char *all = getenv("LD_PRELOAD");
  char java[PATH_MAX] = "", launcher[PATH_MAX];
  Dl_info own;
  if (!all || !end_of_preload(all) || !dladdr(PRELOADED, &own)) return;
  if (readlink("/proc/self/exe", java, sizeof java - 1) <= 0) return;
  const char *command = strrchr(java, '/'), *name = strrchr(own.dli_fname, '/');
  if (!command || !name || strcmp(command, "/java") != 0) return;
  int folder = (int)(name - own.dli_fname);
  if (snprintf(launcher, PATH_MAX, "%.*s/../fleetwarm", folder, own.dli_fname) < PATH_MAX) {
    hand_over(launcher, java);
  }
}
