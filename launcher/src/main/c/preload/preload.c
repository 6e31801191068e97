// libfleetwarm.so. In LD_PRELOAD, it hands each start of "java" to the launcher before the JDK has
// read an option, and does nothing in other programs. It names no C library and takes the
// program's own, so one file serves glibc and musl. If anything fails, java starts as it would.
#include "preload.h"

#include <dlfcn.h>
#include <elf.h>
#include <fcntl.h>
#include <limits.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/auxv.h>
#include <sys/time.h>
#include <unistd.h>

// Only the JDK's commands have the first, and an old glibc may lack the others.
extern int JLI_Launch(void) __attribute__((weak));
#pragma weak dladdr
#pragma weak getauxval

// Under LD_BIND_NOW, a program with no C library would not start for lack of these.
#pragma weak calloc
#pragma weak close
#pragma weak dprintf
#pragma weak execve
#pragma weak free
#pragma weak memcmp
#pragma weak open
#pragma weak read
#pragma weak readlink
#pragma weak realloc
#pragma weak realpath
#pragma weak setitimer
#pragma weak sigaction
#pragma weak signal
#pragma weak snprintf
#pragma weak strchr
#pragma weak strcmp
#pragma weak strlen
#pragma weak strncmp
#pragma weak strrchr
#pragma weak strstr

enum { OWN_WORDS = 4, TIMERS = 3 };

// Reads a file of /proc whose texts each end with a zero. Returns NULL if it cannot read them all.
static char *read_texts(const char *path, size_t *length) {
  int descriptor = open(path, O_RDONLY);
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

// Gives those texts as a vector, behind so many empty places. An exec follows, so none is freed.
static char **read_vector(const char *path, size_t count) {
  size_t length;
  char *texts = read_texts(path, &length);
  char **vector = texts ? calloc(count + length + 1, sizeof *vector) : NULL;
  for (size_t at = 0; vector && at < length; at += strlen(texts + at) + 1) {
    vector[count++] = texts + at;
  }
  return vector;
}

// Another preloaded library may have started a timer, which would outlive its handler.
static void become(char *program, char **words, char **variables) {
  const int signals[TIMERS] = {
      [ITIMER_REAL] = SIGALRM, [ITIMER_VIRTUAL] = SIGVTALRM, [ITIMER_PROF] = SIGPROF};
  struct itimerval stopped = {0}, kept[TIMERS];
  int is_handled[TIMERS];
  for (int i = 0; i < TIMERS; i++) {
    struct sigaction now;
    is_handled[i] = sigaction(signals[i], NULL, &now) == 0 && now.sa_handler != SIG_DFL &&
                    now.sa_handler != SIG_IGN && setitimer(i, &stopped, &kept[i]) == 0;
  }
  execve(program, words, variables);
  for (int i = 0; i < TIMERS; i++) {
    if (is_handled[i]) setitimer(i, &kept[i], NULL);
  }
}

// musl gives a constructor no arguments.
static void hand_over(char *launcher, char *java, char **variables) {
  char **words = read_vector("/proc/self/cmdline", OWN_WORDS);
  if (words) {
    words[0] = launcher;
    words[1] = PRELOADED;
    words[2] = java;
    words[3] = getauxval(AT_EXECFN) ? (char *)getauxval(AT_EXECFN) : java;
    become(launcher, words, variables);
  }
}

// Fills in PATH_MAX bytes at most. The script of lib/portable will not do.
static int find_launcher(char *launcher) {
  char library[PATH_MAX], start[SELFMAG];
  Dl_info own;
  if (!dladdr(PRELOADED, &own) || !realpath(own.dli_fname, library)) return 0;
  int folder = (int)(strrchr(library, '/') - library);
  if (snprintf(launcher, PATH_MAX, "%.*s/../fleetwarm", folder, library) >= PATH_MAX) return 0;
  int descriptor = open(launcher, O_RDONLY);
  if (descriptor < 0) return 0;
  ssize_t length = read(descriptor, start, SELFMAG);
  close(descriptor);
  return length == SELFMAG && memcmp(start, ELFMAG, SELFMAG) == 0;
}

// A process is named after the path by which it was started, and that may be a link's.
static char *as_started(char *java) {
  char real[PATH_MAX], *path = (char *)getauxval(AT_EXECFN);
  return path && strchr(path, '/') && realpath(path, real) && strcmp(real, java) == 0 ? path : java;
}

static int is_in_preload(char **variables) {
  static const char name[] = "LD_PRELOAD=";
  for (; variables && *variables; variables++) {
    if (strncmp(*variables, name, sizeof name - 1) == 0) {
      return end_of_preload(*variables + sizeof name - 1) != NULL;
    }
  }
  return 0;
}

// All other constructors run again in the java that the launcher starts. So this one asks to run
// first. Where the loader does not grant that, it passes on the environment as the process got it.
__attribute__((constructor)) static void start(void) {
  char java[PATH_MAX] = "", launcher[PATH_MAX];
  if (!JLI_Launch || !dladdr || !getauxval) return;
  if (readlink("/proc/self/exe", java, sizeof java - 1) <= 0) return;
  const char *command = strrchr(java, '/');
  if (!command || strcmp(command, "/java") != 0) return;
  char **variables = read_vector("/proc/self/environ", 0);
  // The launcher takes us out of this variable. Loaded in another way, we would loop for ever.
  if (is_in_preload(variables) && find_launcher(launcher)) {
    hand_over(launcher, as_started(java), variables);
  }
  sighandler_t on_pipe = signal(SIGPIPE, SIG_IGN), on_size = signal(SIGXFSZ, SIG_IGN);
  dprintf(STDERR_FILENO,
          "fleetwarm: running as plain java: LD_PRELOAD must hold the path of lib" PRELOAD_NAME
          " in an installation with a compiled launcher\n");
  signal(SIGPIPE, on_pipe);
  signal(SIGXFSZ, on_size);
}
