#include "installation.h"

#include <stdlib.h>
#include <string.h>

#include "files.h"
#include "processes.h"

#define MOVE "Move fleetwarm to a folder with a plain name"
#define CUT_SHORT "a file of the installation is missing or cut short"
#define REINSTALL "Install fleetwarm again"

const char *agent_in(const char *home) { return format("%s/lib/hotspot/start.so", home); }

static bool locale_is_utf8(void) {
  return equal(ask(ITEMS("/usr/bin/locale", "charmap")).output, "UTF-8\n");
}

const char *locale_for(const char *paths) {
  bool is_needed = !is_utf8(paths, 1) && is_utf8(paths, 4) && !locale_is_utf8();
  return is_needed ? "LC_ALL=C.UTF-8" : NULL;
}

static Obstacle obstacle_in_path(const char *agent) {
  if (!is_readable_file(agent)) {
    return OBSTACLE("fleetwarm was not built, or was built without a JDK 25",
                    .remedy = "Build it with one in JAVA25_HOME");
  } else if (strpbrk(agent, "=:")) {
    return OBSTACLE("the JVM takes no agent from a path with '=' or ':'", agent, .remedy = MOVE);
  } else if (MATCHES(agent, "*$LIB*", "*$ORIGIN*", "*$PLATFORM*", "*${*")) {
    return OBSTACLE("the system replaces $LIB, $ORIGIN and $PLATFORM in a library's path", agent,
                    .remedy = MOVE);
  } else if (!is_utf8(agent, 3)) {  // The JVM reads it as modified UTF-8.
    return OBSTACLE("the JVM garbles emoji, and bytes that are not UTF-8, in an agent's path",
                    agent, .remedy = MOVE);
  } else if (!is_utf8(agent, 1) && !locale_is_utf8()) {
    return OBSTACLE("the JVM needs a UTF-8 locale to read the agent's path", agent, .remedy = MOVE);
  }
  return NO_OBSTACLE;
}

// The JVM would stop in an installation whose copying was broken off.
static Obstacle missing_file(const char *home) {
  const char *path = format("%s/lib/hotspot/lengths", home);
  List lengths = split(read_file(path, NULL), '\n');
  bool are_whole = lengths.count > 0 && equal(lengths.items[lengths.count - 1], "end");
  for (size_t i = 0; are_whole && i + 1 < lengths.count; i++) {
    path = format("%s/%s", home, after(lengths.items[i], ' '));
    size_t length;
    read_file(path, &length);
    are_whole = length == strtoul(lengths.items[i], NULL, 10);
  }
  return are_whole ? NO_OBSTACLE : OBSTACLE(CUT_SHORT, path, .remedy = REINSTALL);
}

Obstacle obstacle_in_installation(const char *home) {
  Obstacle obstacle = obstacle_in_path(agent_in(home));
  if (!obstacle.why) obstacle = missing_file(home);
  obstacle.cause = "installation";
  return obstacle;
}

// The JVM prints this version once it has read the options before it, and then ends.
static bool takes_options_in(const char *java, const char *path) {
  Answer told =
      ask(ITEMS(java, "-XX:+UnlockDiagnosticVMOptions", "-XX:+UnlockExperimentalVMOptions",
                format("@%s", path), "-Xinternalversion"));
  // Of "-XX:..." only "-X" may be left, for which java prints its help and succeeds.
  return told.succeeded && !MATCHES(read_file(path, NULL), "-X", "*[ \n]-X");
}

Obstacle obstacle_in_options_file(const char *java, const char *path) {
  const char *text = read_file(path, NULL);
  bool ends_in_a_line = *text && !MATCHES(text, "*\n");
  if (is_readable_file(path) && (!ends_in_a_line || takes_options_in(java, path))) {
    return NO_OBSTACLE;
  }
  return OBSTACLE(CUT_SHORT, path, .remedy = REINSTALL, .cause = "installation");
}
