#include "prepare.h"

#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#include "aot_key.h"
#include "files.h"
#include "messages.h"
#include "processes.h"

// For the handler of signals.
static volatile sig_atomic_t service, traffic, is_stopped;

static void stop_training(int signal) {
  is_stopped = signal;
  if (service > 0) kill(service, SIGTERM);
  if (traffic > 0) kill(traffic, SIGTERM);
}

// Standard output is kept for the folder's name.
static pid_t start(const char *const *command, bool has_input) {
  pid_t child = fork();
  if (child == 0) {
    if (!has_input) silence(STDIN_FILENO);
    dup2(STDERR_FILENO, STDOUT_FILENO);
    become(command[0], command);
  }
  return child;
}

// Runs the service, for as long as "sender" runs if that is not NULL. Returns what failed, or NULL.
static const char *train(List command, const char *sender) {
  signal(SIGCHLD, SIG_DFL);
  service = start(command.items, !sender);
  if (sender) traffic = start(ITEMS("/bin/sh", "-c", sender), true);
  for (const int *ending = (int[]){SIGHUP, SIGINT, SIGTERM, 0}; *ending; ending++) {
    if (signal(*ending, stop_training) == SIG_IGN) signal(*ending, SIG_IGN);
  }
  int status = status_of(sender ? traffic : service);
  if (sender && service > 0) {
    kill(service, SIGTERM);
    status_of(service);
  }
  if (is_stopped) return "a signal has stopped the run";
  if (status == 0) return NULL;
  return format("%s ended with the status %d", sender ? "the command of --while" : "the service",
                status);
}

static void make_folder(const char *path) {
  if (!*path || exists(path)) return;
  if (strchr(path, '/')) make_folder(folder_of(path));
  if (mkdir(path, 0777) != 0 && errno != EEXIST)
    fail(format("cannot make %s: %s", path, strerror(errno)));
}

static void remove_file(const char *path) {
  if (remove(path) != 0 && errno != ENOENT)
    fail(format("cannot remove %s: %s", path, strerror(errno)));
}

// A child JVM may still be writing there, so this may fail.
static void remove_drafts(const char *drafts) {
  List names = names_in(drafts);
  for (size_t i = 0; i < names.count; i++) remove(format("%s/%s", drafts, names.items[i]));
  remove(drafts);
}

// A child JVM may copy the service's options, so each JVM writes a draft of its own.
static void make_cache(const char *folder, List command, List arguments, const char *sender) {
  const char *drafts = format("%s/fleetwarm.drafts", folder);
  remove_drafts(drafts);
  make_folder(drafts);
  ADD(&command, format("-XX:AOTCacheOutput=%s/%%p.aot", drafts));
  add_all(&command, arguments.items);
  const char *failure = train(command, sender);
  const char *draft = format("%s/pid%d.aot", drafts, (int)service);
  service = traffic = 0;
  // The JVM removes its record of the run only once the cache is whole.
  bool is_made =
      !failure && !exists(format("%s.config", draft)) && rename(draft, aot_cache_in(folder)) == 0;
  remove_drafts(drafts);
  if (failure) fail(format("%s, so no cache was made.", failure));
  if (!is_made) {
    fail(
        "the JVM made no cache; see its messages above. A script that stands for java must exec "
        "it.");
  }
}

static const char *list_sources(const char *home, const char *java, const JvmOptions *jvm) {
  Answer sources = ask(ITEMS(java, "-cp", format("%s/lib/hotspot/hotspot.jar", home),
                             "fleetwarm.hotspot.aot.AotSources", format("=%s", jvm->jar),
                             format("=%s", jvm->class_path), format("=%s", jvm->module_path)),
                       ERRORS_SHOWN);
  if (!sources.succeeded) exit(1);
  return sources.output;
}

static void read_words(List words, const char **folder, const char **sender) {
  for (size_t i = 0; i < words.count; i++) {
    const char *word = words.items[i], *option = before(word, '='), *value = after(word, '=');
    if (!MATCHES(option, "--aot", "--while")) {
      fail(format("prepare --aot has no option %s; the JVM's own arguments go after --.", word));
    }
    if (equal(option, word) && i + 1 < words.count) value = words.items[++i];
    if (!*value) fail(format("%s needs a value.", option));
    *(equal(option, "--aot") ? folder : sender) = value;
  }
}

void prepare_aot(const char *home, const char *java, List words, List arguments) {
  const char *folder = NULL, *sender = NULL;
  read_words(words, &folder, &sender);
  if (!folder || arguments.count == 0) fail("give --aot FOLDER, and the JVM's arguments after --.");
  make_folder(folder);
  remove_file(aot_key_in(folder));
  remove_file(aot_cache_in(folder));

  JvmOptions jvm = read_jvm_options(arguments.items);
  Jdk jdk = jdk_of(java);
  Obstacle obstacle = obstacle_to_agent(home, &jdk, &jvm);
  if (obstacle.why) fail(format("cannot make an AOT cache: %s.", in_words(obstacle)));
  if (jvm.unfit_option) {
    fail(format("no AOT cache is known to be right with %s; leave that out.", jvm.unfit_option));
  }
  const char *listed = list_sources(home, java, &jvm);
  List sources = split(listed, '\n'), command = {0};
  const char *options_sum = sum_options(&jdk, &jvm), *sources_sum = sum_sources(sources);
  if (!options_sum || !sources_sum) fail("cannot read all of the service's files.");

  ADD(&command, java, format("@%s/conf/java.options", home));
  if (lacks_agents_module(&jvm)) ADD(&command, ADD_AGENTS_MODULE);
  ADD(&command, format("@%s/conf/aot.options", home));
  make_cache(folder, command, arguments, sender);

  const char *sum_now = sum_sources(sources);
  if (!sum_now || !equal(sum_now, sources_sum) || !equal(list_sources(home, java, &jvm), listed)) {
    fail("the service's files changed meanwhile, so no cache was made.");
  }
  if (!write_aot_key(folder, options_sum, sources_sum, sources)) {
    fail(format("cannot write the key in %s: %s", folder, strerror(errno)));
  }
  puts(folder);
}
