#include "prepare.h"

#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <unistd.h>

#include "aot_key.h"
#include "aot_lock.h"
#include "aot_options.h"
#include "aot_recipe.h"
#include "checksum.h"
#include "files.h"
#include "free_memory.h"
#include "installation.h"
#include "messages.h"
#include "own_options.h"
#include "plain_starts.h"
#include "processes.h"
#include "search.h"

// An "order" is the texts that the class Order reads.
static void tell(List *order, const char *name, const char *const *values) {
  for (; values && *values; values++) ADD(order, format("%s=%s", name, *values));
}

static List order_for(Recipe recipe, const Jdk *jdk) {
  if (!recipe.options_sum) fail("cannot read all of the service's files.");
  Layout layout = find_layout(own_java(jdk), recipe.options);
  if (layout.flags.count == 0)
    fail(format("java does not start with these options: %s", layout.output));
  List order = {0};
  tell(&order, "jdk", ITEMS(real_path(jdk->folder)));
  if (jdk->is_linked) tell(&order, "linked", ITEMS(""));
  tell(&order, "jar", ITEMS(recipe.jar));
  tell(&order, "class-path", ITEMS(recipe.class_path));
  tell(&order, "module-path", ITEMS(recipe.module_path));
  tell(&order, "module", ITEMS(recipe.module));
  tell(&order, "agent", split(recipe.agents, '\n').items);
  tell(&order, "options-sum", ITEMS(recipe.options_sum));
  tell(&order, "layout", layout.flags.items);
  tell(&order, "layout-options", ITEMS(join(about_layout(recipe.options), " ")));
  for (size_t i = 0; i < recipe.options.count; i++) {
    const char *option = recipe.options.items[i];
    if (!is_about_layout(option)) tell(&order, "option", ITEMS(option));
  }
  return order;
}

_Noreturn static void become_prepare(const char *home, const char *folder, const Jdk *jdk,
                                     const char *words, const char *task, List order) {
  tell(&order, "home", ITEMS(home));
  tell(&order, "folder", ITEMS(folder));
  tell(&order, "words", ITEMS(words));
  char *bytes = (char *)join(order, " "), *end = bytes;
  const char *locale = locale_for(format("%s%s%s", bytes, key_file_in(words), real_path(".")));
  if (locale) putenv((char *)locale);
  for (size_t i = 0; i < order.count; i++) end = stpcpy(end, order.items[i]) + 1;
  become_with_input(
      ITEMS(own_java(jdk), format("@%s/conf/aot-tool.options", home), "-cp",
            format("%s/lib/hotspot/hotspot.jar", home), "fleetwarm.hotspot.aot.Prepare", task),
      bytes, (size_t)(end - bytes));
}

void serve_prepare(const char *step) {
  List texts = read_texts("/proc/self/fd/0");
  if (texts.count > 1 && equal(step, "java")) become_java(texts.items);
  if (texts.count != 1) fail("this option is for the launcher's own use.");
  const char *text = texts.items[0];
  const char *sum = equal(step, "sum-file") ? sum_file(text) : sum_sources(split(text, '\n'));
  exit(sum && fputs(sum, stdout) >= 0 ? 0 : 1);
}

static List begin(const char *home, const char *folder, const Jdk *jdk, JvmOptions *jvm) {
  Obstacle obstacle = obstacle_to_agent(home, jdk, jvm);
  if (obstacle.why)
    fail(format("cannot make an AOT cache: %s. %s.", in_words(obstacle), obstacle.remedy));
  if (strchr(folder, ':'))
    fail(format("the JVM takes no AOT cache from a path with ':'; rename %s.", folder));
  if (jvm->unfit_option) {
    fail(format("no AOT cache is known to be right with %s; leave that out.", jvm->unfit_option));
  }
  return order_for(recipe_for(jdk, jvm, ""), jdk);
}

// Gives the id of a child that begins once Training has written a byte to the pipe. Standard output
// is kept for the folder's name.
static const char *hold(const char *const *command, const int *ends, bool has_input) {
  pid_t child = fork();
  if (child < 0) fail(format("cannot start %s.", command[0]));
  if (child > 0) return format("%d", (int)child);
  close(ends[1]);
  if (read(ends[0], &(char){0}, 1) != 1) _exit(1);
  close(ends[0]);
  if (!has_input) silence(STDIN_FILENO);
  dup2(STDERR_FILENO, STDOUT_FILENO);
  become(command[0], command);
}

// A child JVM may copy the service's options, so each JVM writes a list of its own.
static void make_from_a_run(const char *home, const char *java, const char *folder, List arguments,
                            const char *sender) {
  JvmOptions jvm = read_jvm_options(arguments.items);
  Jdk jdk = jdk_of(java);
  List order = begin(home, folder, &jdk, &jvm), command = {0};
  int lock = lock_folder(folder, true), ends[2];
  ADD(&command, java, format("@%s/conf/java.options", home));
  ADD(&command, format("-XX:DumpLoadedClassList=%s/%%p", drafts_in(folder)));
  add_all(&command, arguments.items);
  if (pipe(ends) != 0) fail("cannot make a pipe.");
  tell(&order, "service", ITEMS(hold(command.items, ends, !sender)));
  if (sender) tell(&order, "traffic", ITEMS(hold(ITEMS("/bin/sh", "-c", sender), ends, true)));
  tell(&order, "pipe", ITEMS(format("%d", lasting(ends[1]))));
  lasting(lock);
  become_prepare(home, folder, &jdk, "", "run", order);
}

// A chosen seeder has real traffic, and its container ends as a whole if memory runs out.
static void spare_the_service(const char *classes) {
  enum { LEAST_MB = 460, CLASSES_PER_MB = 25 };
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
  if (lasting(lock_folder(folder, false)) < 0)
    fail(format("made no AOT cache: another process is at work in %s.", folder));
  Jdk jdk = jdk_of(recipe.java);
  List order = order_for(recipe, &jdk);
  tell(&order, "build", ITEMS(build));
  tell(&order, "classes", ITEMS(classes));
  become_prepare(home, folder, &jdk, recipe.words, "seeder", order);
}

static AotFit fit_of(const char *home, const char *folder, const Jdk *jdk, List arguments) {
  JvmOptions jvm = read_jvm_options(arguments.items);
  const char *obstacle = obstacle_to_agent(home, jdk, &jvm).why;
  return obstacle ? (AotFit){.misfit = obstacle} : check_aot_key(folder, jdk, &jvm);
}

// This comes before a start, which must go on whatever happens here.
static void fetch(const char *home, const char *folder, List arguments, const char *words) {
  pid_t child = fork();
  if (child != 0) {
    if (status_of(child) == 0) puts(folder);
    return;
  }
  Jdk jdk = jdk_of(find_java(NULL));
  AotFit fit = fit_of(home, folder, &jdk, arguments);
  if (fit.name) {
    List order = {0};
    tell(&order, "name", ITEMS(fit.name));
    pid_t asker = fork();
    if (asker == 0) become_prepare(home, folder, &jdk, words, "drop-if-revoked", order);
    status_of(asker);
  }
  if (!fit.misfit && exists(aot_key_in(folder))) exit(0);
  // Of those that share a folder one fetches, and its failure is theirs too.
  bool is_first = lasting(lock_folder(folder, false)) >= 0;
  if (!is_first) await_folder(folder);
  if (!fit_of(home, folder, &jdk, arguments).misfit) exit(0);
  if (!is_first) fail(format("another process was to fill %s, and has not.", folder));
  JvmOptions jvm = read_jvm_options(arguments.items);
  become_prepare(home, folder, &jdk, words, "fetch", begin(home, folder, &jdk, &jvm));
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
  signal(SIGCHLD, SIG_DFL);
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
