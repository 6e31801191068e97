#include "search.h"

#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "environment.h"
#include "files.h"
#include "jdk.h"
#include "messages.h"
#include "processes.h"

// A launcher sets it to a shim's path, to see whether that shim leads back to a launcher.
#define TRIED_SHIM "FLEETWARM_TRIED_SHIM"
#define LEADS_BACK "that java leads back to fleetwarm"

// A variable or PATH may lead to bin/java of any installation.
static bool is_stand_in(const char *java) {
  const char *bin = folder_of(real_path(java));
  return is_file(format("%s/../conf/java.options", bin)) && is_file(format("%s/../fleetwarm", bin));
}

static const char *java_in(const char *name) { return format("%s/bin/java", variable(name)); }

static bool is_program(const char *path) { return is_file(path) && euidaccess(path, X_OK) == 0; }

// A version manager's shim may fall back on the first other java on PATH, and a site's script may
// call fleetwarm. That and the launcher would start each other for ever.
static bool leads_back(const char *java) {
  if (!is_shim(java)) return false;
  if (equal(variable(TRIED_SHIM), java)) fail(LEADS_BACK);
  Answer told = ask_with(ITEMS(java, "-fullversion"), ITEMS(format(TRIED_SHIM "=%s", java)));
  return strstr(told.output, LEADS_BACK);
}

// The first real one, or NULL. With "behind_stand_in" it is NULL too unless one of ours is before
// it.
static const char *java_on_path(bool behind_stand_in) {
  List folders = split(format("%s:", variable("PATH")), ':');
  for (size_t i = 0; i < folders.count; i++) {
    const char *java = format("%s/java", *folders.items[i] ? folders.items[i] : ".");
    if (!is_program(java)) continue;
    if (is_stand_in(java)) {
      behind_stand_in = false;
    } else if (behind_stand_in) {
      return NULL;
    } else if (!leads_back(java)) {
      return java;
    }
  }
  return NULL;
}

static bool restore_java_home(void) {
  if (!*variable("JAVA_HOME") || !is_stand_in(java_in("JAVA_HOME"))) return false;
  if (*variable("FLEETWARM_JAVA_HOME") && !is_stand_in(java_in("FLEETWARM_JAVA_HOME"))) {
    setenv("JAVA_HOME", variable("FLEETWARM_JAVA_HOME"), true);
  } else {
    unsetenv("JAVA_HOME");
  }
  return true;
}

const char *find_java(const char *stand_in) {
  bool came_by_variable = restore_java_home() || (stand_in && equal(stand_in, java_in("JRE_HOME")));
  bool has_home = *variable("JAVA_HOME");
  // A script that calls the java on PATH means that one, whatever JAVA_HOME says.
  const char *java = !has_home || (stand_in && !came_by_variable) ? java_on_path(has_home) : NULL;
  if (!java && has_home) java = java_in("JAVA_HOME");
  if (!java || !is_file(java)) {
    fail(format("cannot find %s. Install JDK 17 or later, and put it on PATH or set JAVA_HOME.",
                java ? java : "java"));
  }
  return java;
}
