#include "environment.h"

#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

#include "files.h"
#include "messages.h"
#include "preload/preload.h"

const char *variable(const char *name) {
  const char *value = getenv(name);
  return value ? value : "";
}

void take_environment_from(const char *child) {
  pid_t id = atoi(child);
  if (id <= 0) fail(format("'%s' is no process id.", child));
  if (waitpid(id, NULL, WNOHANG) != 0) return;
  // The /proc of another namespace has other processes under these numbers.
  if (equal(real_path("/proc/self"), format("/proc/%d", getpid()))) {
    List entries = read_texts(format("/proc/%d/environ", id));
    if (entries.count > 0) environ = (char **)entries.items;
  }
  kill(id, SIGKILL);
  waitpid(id, NULL, 0);
}

void drop_preload(void) {
  const char *all, *ours;
  while ((ours = end_of_preload(all = variable("LD_PRELOAD")))) {
    const char *start = ours;
    while (start > all && !strchr(PRELOAD_SEPARATORS, start[-1])) start--;
    if (*ours) {
      ours++;
    } else if (start > all) {
      start--;
    }
    const char *others = format("%.*s%s", (int)(start - all), all, ours);
    if (*others ? setenv("LD_PRELOAD", others, true) : unsetenv("LD_PRELOAD")) {
      fail("cannot change LD_PRELOAD.");
    }
  }
}

void drop_java_options(void) {
  unsetenv("JAVA_TOOL_OPTIONS");
  unsetenv("JDK_JAVA_OPTIONS");
  unsetenv("_JAVA_OPTIONS");
}
