#include "prepare.h"

#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <unistd.h>

#include "aot_carrier.h"
#include "aot_key.h"
#include "files.h"
#include "free_memory.h"
#include "messages.h"
#include "own_options.h"
#include "processes.h"
#include "search.h"

// For the handler of signals.
static volatile sig_atomic_t service, traffic, is_stopped;

enum { GRACE_S = 30 };

static void signal_both(int signal) {
  if (service > 0) kill(service, signal);
  if (traffic > 0) kill(traffic, signal);
}

// The JVM has listed each class as it loaded it, so nothing is lost.
static void kill_both(__attribute__((unused)) int signal) { signal_both(SIGKILL); }

static void end_both(void) {
  signal_both(SIGTERM);
  signal(SIGALRM, kill_both);
  unsigned left_s = alarm(0);
  alarm(left_s > 0 ? left_s : GRACE_S);
}

static void stop_training(int signal) {
  is_stopped = signal;
  end_both();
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
  const char *ended = sender ? "the command of --while" : "the service";
  if (sender) {
    traffic = 0;
    bool was_running = is_running(service);
    end_both();
    int own = status_of(service);
    alarm(0);
    // That command may itself have stopped it.
    bool was_stopped =
        own == 128 + SIGTERM || own == 128 + SIGINT || (was_running && own == 128 + SIGKILL);
    if (own != 0 && !was_stopped) {
      ended = status == 0 ? "the service" : ended;
      status = status == 0 ? own : status;
    }
  }
  if (is_stopped) return "a signal has stopped the run";
  return status == 0 ? NULL : format("%s ended with the status %d", ended, status);
}

static Making begin(const char *home, const char *folder, const Jdk *jdk, JvmOptions *jvm,
                    const char *words) {
  Obstacle obstacle = obstacle_to_agent(home, jdk, jvm);
  if (obstacle.why)
    fail(format("cannot make an AOT cache: %s. %s.", in_words(obstacle), obstacle.remedy));
  if (strchr(folder, ':'))
    fail(format("the JVM takes no AOT cache from a path with ':'; rename %s.", folder));
  if (jvm->unfit_option) {
    fail(format("no AOT cache is known to be right with %s; leave that out.", jvm->unfit_option));
  }
  return begin_making(home, folder, recipe_for(jdk, jvm, words));
}

// A child JVM may copy the service's options, so each JVM writes a list of its own.
static void make_from_a_run(const char *home, const char *java, const char *folder, List arguments,
                            const char *sender) {
  JvmOptions jvm = read_jvm_options(arguments.items);
  Jdk jdk = jdk_of(java);
  // Only to fail before the run. The files count as they are after it.
  begin(home, folder, &jdk, &jvm, "");
  lock_folder(folder, true);

  List command = {0};
  ADD(&command, java, format("@%s/conf/java.options", home));
  if (lacks_agents_module(&jvm)) ADD(&command, ADD_AGENTS_MODULE);
  ADD(&command, format("-XX:DumpLoadedClassList=%s/%%p", drafts_in(folder)));
  add_all(&command, arguments.items);
  const char *failure = train(command, sender);
  const char *class_list = format("%s/pid%d", drafts_in(folder), (int)service);
  service = traffic = 0;
  if (failure || !exists(class_list)) remove_drafts(folder);
  if (failure) fail(format("%s, so no cache was made.", failure));
  if (!exists(class_list)) {
    fail("the JVM listed no classes. A script that stands for java must exec it.");
  }
  Making making = begin_making(home, folder, recipe_for(&jdk, &jvm, ""));
  dump_classes(&making, read_file(class_list, NULL));
  if (is_stopped) fail("a signal has stopped the run, so no cache was made.");
  install_draft(&making, NULL);
  puts(folder);
}

// A chosen seeder has real traffic, and its container ends as a whole if memory runs out.
static void spare_the_service(const char *classes) {
  enum { LEAST_MB = 400, CLASSES_PER_MB = 25 };
  long long needed_mb = LEAST_MB + (long long)split(classes, '\n').count / CLASSES_PER_MB;
  long long free_mb = free_memory() >> 20;
  if (free_mb < needed_mb) {
    fail(
        format("made no AOT cache: that takes %lld MB of free memory, and %lld are known to be "
               "free. Raise the seeder's memory limit.",
               needed_mb, free_mb));
  }
  setpriority(PRIO_PROCESS, 0, 10);
}

// For a seeder, whose JVM has listed its classes. The first seeder's cache serves them all.
static void make_from_a_seeder(const char *home, const char *class_list, const char *build) {
  const char *folder = folder_of(folder_of(class_list));
  Recipe recipe = recipe_beside(class_list);
  const char *classes = read_file(class_list, NULL);
  if (!is_told_to_seed(recipe)) spare_the_service(classes);
  await_folder(folder);
  if (!lock_folder(folder, false))
    fail(format("made no AOT cache: another process is at work in %s.", folder));
  Making making = begin_making(home, folder, recipe);
  const char *name = name_of(&making);
  bool is_fetched = name && fetch_draft(&making, name, build);
  if (!is_fetched) dump_classes(&making, classes);
  install_draft(&making, name);
  say(format("the AOT cache is in %s", folder));
  if (!is_fetched && !(name && publish_cache(&making, name, build))) exit(1);
}

static AotFit fit_of(const char *home, const char *folder, const Jdk *jdk, List arguments) {
  JvmOptions jvm = read_jvm_options(arguments.items);
  const char *obstacle = obstacle_to_agent(home, jdk, &jvm).why;
  return obstacle ? (AotFit){.misfit = obstacle} : check_aot_key(folder, jdk, &jvm);
}

// This comes before a start, which must go on whatever happens here.
static void fetch(const char *home, const char *folder, List arguments, const char *words) {
  signal(SIGCHLD, SIG_DFL);
  pid_t child = fork();
  if (child != 0) {
    if (status_of(child) == 0) puts(folder);
    return;
  }
  Jdk jdk = jdk_of(find_java(NULL));
  AotFit fit = fit_of(home, folder, &jdk, arguments);
  if (fit.name) drop_if_revoked(home, folder, (Recipe){.java = jdk.java, .words = words}, fit.name);
  if (!fit.misfit) exit(exists(aot_key_in(folder)) ? 0 : 1);
  // Of those that share a folder one fetches, and its failure is theirs too.
  bool is_first = lock_folder(folder, false);
  if (!is_first) await_folder(folder);
  if (!fit_of(home, folder, &jdk, arguments).misfit) exit(0);
  if (!is_first) fail(format("another process was to fill %s, and has not.", folder));
  JvmOptions jvm = read_jvm_options(arguments.items);
  Making making = begin(home, folder, &jdk, &jvm, words);
  const char *name = name_of(&making);
  if (!name || !fetch_draft(&making, name, "")) {
    remove(making.draft);
    exit(1);
  }
  install_draft(&making, name);
  exit(0);
}

typedef struct {
  const char *folder, *sender, *class_list, *build;
  bool fetches;
  List for_cluster;
} Request;

static Request read_words(List words) {
  Request request = {.build = ""};
  for (size_t i = 0; i < words.count; i++) {
    const char *word = words.items[i], *option = before(word, '='), *value = after(word, '=');
    if (equal(word, "--fetch")) {
      request.fetches = true;
      continue;
    }
    if (!MATCHES(option, "--aot", "--while", "--aot-from", "--aot-for", "--cache", "--key-file",
                 "--relay")) {
      fail(format("prepare --aot has no option %s; the JVM's own arguments go after --.", word));
    }
    if (equal(option, word) && i + 1 < words.count) value = words.items[++i];
    if (!*value) fail(format("%s needs a value.", option));
    if (equal(option, "--aot")) request.folder = value;
    if (equal(option, "--while")) request.sender = value;
    if (equal(option, "--aot-from")) request.class_list = value;
    if (equal(option, "--aot-for")) request.build = value;
    if (MATCHES(option, "--cache", "--key-file", "--relay")) {
      ADD(&request.for_cluster, option, value);
    }
  }
  return request;
}

void prepare_aot(const char *home, List words, List arguments) {
  Request request = read_words(words);
  if (request.class_list) {
    make_from_a_seeder(home, request.class_list, request.build);
  } else if (!request.folder || arguments.count == 0) {
    fail("give --aot FOLDER, and the JVM's arguments after --.");
  } else if (request.fetches ? request.sender != NULL : request.for_cluster.count > 0) {
    fail("--cache and --key-file are for --fetch, and --while is not.");
  } else if (request.fetches) {
    OwnOptions own = take_own_options(home, request.for_cluster);
    fetch(home, request.folder, arguments, agent_words(&own));
  } else {
    make_from_a_run(home, find_java(NULL), request.folder, arguments, request.sender);
  }
}
