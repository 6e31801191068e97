// The launcher, which is installed as "fleetwarm" and as "bin/java". It starts a service's JVM
// itself, with no shell, and leaves the commands that start a JVM of ours to conf/tools.sh.
#include <stdlib.h>
#include <sys/auxv.h>

#include "doctor.h"
#include "environment.h"
#include "files.h"
#include "installation.h"
#include "messages.h"
#include "plain_starts.h"
#include "preload/preload.h"
#include "processes.h"
#include "search.h"
#include "service.h"

#define SHELL "/bin/sh"

// Adds the words before "--" to "options", and those behind it to "arguments".
static void divide(const char *const *words, List *options, List *arguments) {
  for (; *words && !equal(*words, "--"); words++) ADD(options, *words);
  if (*words) add_all(arguments, words + 1);
}

_Noreturn static void run_tool(const char *home, const char *const *words) {
  if (!exists(SHELL)) {
    fail("without " SHELL " there are only the commands java and doctor.");
  }
  List command = {0};
  ADD(&command, SHELL, format("%s/conf/tools.sh", home), format("compiled:%s", home));
  add_all(&command, words);
  become(SHELL, command.items);
}

// The first word is "java" or "doctor".
_Noreturn static void run_java(const char *home, const char *const *words) {
  List options = {0}, command = {0};
  const char *java = find_java(NULL);
  ADD(&command, java);
  divide(words + 1, &options, &command);
  OwnOptions own = take_own_options(home, options);
  if (own.wants_help) run_tool(home, ITEMS(words[0], "--help"));
  // A damaged installation may not know the options, and start_service deals with that.
  bool is_wrong = own.wrong && !obstacle_in_installation(home).why;
  if (is_wrong || command.count == 1) {
    say(format("%s\nTry 'fleetwarm %s --help'.",
               own.wrong ? own.wrong : "give the JVM's arguments after --", words[0]));
    exit(2);
  }
  if (equal(words[0], "doctor")) examine(home, java, command, own);
  // A lone --seed or --auto-seed cannot be wrong.
  own.must_be_right = own.for_agent.count > (own.may_seed ? 1 : 0);
  start_service(home, java, command, &own);
}

// The command line is one of java's, and stays as it is down to its first word. "started" is the
// file that the system has run, if that has led to java itself.
_Noreturn static void stand_in(const char *home, const char *java, const char *const *words,
                               const char *started) {
  List command = {0};
  add_all(&command, words);
  OwnOptions own = take_own_options(home, (List){0});
  // A "#!" line puts at most one word before the script.
  for (size_t i = 1; started && i <= 2 && i < command.count && !own.script; i++) {
    if (equal(words[i], started) && !is_same_file(started, java)) own.script = words + i;
  }
  start_service(home, java, command, &own);
}

// If this program is a script's interpreter, the kernel gives it the script's path.
static const char *own_path(void) {
  const char *path = (const char *)getauxval(AT_EXECFN),
             *running = realpath("/proc/self/exe", NULL);
  return running && !is_same_file(path, running) ? running : path;
}

int main(int count, char **given) {
  if (count == 0) fail("the launcher was started without a name.");
  const char *path = own_path(), *self = real_path(path);
  const char *home = folder_of(self), *const *words = (const char *const *)given + 1;
  bool is_stand_in = MATCHES(self, "*/bin/java");

  // conf/tools.sh comes back with this, a child and our path. Then comes a command, or one of the
  // next two options.
  if (!is_stand_in && count > 3 && equal(words[0], "--environment-of")) {
    take_environment_from(words[1]);
    words += 3;
    count -= 3;
  }
  drop_preload();
  if (is_stand_in) stand_in(folder_of(home), find_java(path), words - 1, NULL);
  if (count > 2 && equal(words[0], "--become")) become(words[1], words + 1);
  if (count > 2 && equal(words[0], "--stand-in"))
    stand_in(home, find_java(words[1]), words + 1, NULL);

  if (count > 2 && equal(words[0], COUNT_PLAIN)) {
    tell_a_node(words[1], variable(HELPERS_WORDS));
    return 0;
  }
  if (count > 4 && equal(words[0], PRELOADED)) stand_in(home, words[1], words + 3, words[2]);
  if (count > 1 && MATCHES(words[0], "java", "doctor")) run_java(home, words);
  run_tool(home, words);
}
