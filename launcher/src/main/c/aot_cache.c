#include "aot_cache.h"

#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <unistd.h>

#include "aot_key.h"
#include "aot_options.h"
#include "files.h"
#include "messages.h"
#include "processes.h"

enum { LAST_BYTES_SHOWN = 1000, LONGEST_FETCH_MS = 18000, POLL_MS = 20 };

static const char *list_sources(const char *home, Recipe recipe) {
  Answer sources =
      ask_java(ITEMS(recipe.java, format("@%s/conf/aot-tool.options", home), "-cp",
                     format("%s/lib/hotspot/hotspot.jar", home), "fleetwarm.hotspot.aot.AotSources",
                     format("=%s", recipe.jar), format("=%s", recipe.class_path),
                     format("=%s", recipe.module_path), format("=%s", recipe.agents)),
               ERRORS_SHOWN);
  if (!sources.succeeded) exit(1);
  return sources.output;
}

Making begin_making(const char *home, const char *folder, Recipe recipe) {
  const char *listed = list_sources(home, recipe), *sum = sum_sources(split(listed, '\n'));
  if (!recipe.options_sum || !sum) fail("cannot read all of the service's files.");
  const char *draft = format("%s/cache", drafts_in(folder));
  Layout layout = find_layout(recipe.java, recipe.options);
  if (layout.flags.count == 0)
    fail(format("java does not start with these options: %s", layout.output));
  return (Making){home, folder, draft, recipe, listed, sum, layout.flags};
}

static int open_folder(const char *folder) {
  make_folder(folder);
  int descriptor = open(folder, O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) fail(format("cannot use %s: %s", folder, strerror(errno)));
  return descriptor;
}

// Without locks, the worst that two at once can leave is a cache that its key calls damaged.
bool lock_folder(const char *folder, bool waits) {
  return flock(open_folder(folder), LOCK_EX | (waits ? 0 : LOCK_NB)) == 0 || errno != EWOULDBLOCK;
}

void await_folder(const char *folder) {
  int descriptor = open_folder(folder);
  for (int ms = 0; ms < LONGEST_FETCH_MS && flock(descriptor, LOCK_SH | LOCK_NB) != 0;
       ms += POLL_MS) {
    usleep(POLL_MS * 1000);
  }
  close(descriptor);
}

// The last line of a list that is still being written may be a part of one. Of the lines that
// name no class, those stay that fit the pattern "extras".
static void copy_classes(FILE *to, const char *text, const char *extras) {
  const char *end = strrchr(text, '\n');
  List lines = split(format("%.*s", end ? (int)(end - text) : 0, text), '\n');
  for (size_t i = 0; i < lines.count; i++) {
    const char *line = lines.items[i], *rest = after(line, ' ');
    if (MATCHES(line, extras)) {
      fprintf(to, "%s\n", line);
    } else if (!MATCHES(line, "[@#]*") &&
               (!*rest || (MATCHES(rest, "id: *") && !strchr(rest + 4, ' ')))) {
      fprintf(to, "%s\n", before(line, ' '));
    }
  }
}

// Classes of the service's own loaders are left out: the JVM would know them by a CRC alone. So are
// its lambda forms, which would change classes of the JDK that a seeder's code has claims on.
// Another agent may change the classes of lambdas as the JDK makes them, so then those are too.
static const char *choose_classes(const Making *making, const char *classes) {
  const char *chosen = format("%s.list", making->draft);
  FILE *file = fopen(chosen, "w");
  if (file) {
    copy_classes(file,
                 read_file(format("%s/lib/classlist", jdk_of(making->recipe.java).folder), NULL),
                 "@lambda-*");
    copy_classes(file, classes, *making->recipe.agents ? "" : "@lambda-proxy *");
  }
  if (!file || ferror(file) || fclose(file) != 0) fail(format("cannot write %s.", chosen));
  return chosen;
}

// The JVM refuses a cache whose path has a folder with files, but lets a start add to that path.
static const char *up_to_last_jar(const char *class_path) {
  List entries = split(class_path, ':');
  for (; entries.count > 0; entries.count--) {
    const char *last = entries.items[entries.count - 1];
    if (is_file(last) || MATCHES(last, "[*]", "*/[*]")) break;
  }
  return join(entries, ":");
}

void dump_classes(const Making *making, const char *classes) {
  Recipe recipe = making->recipe;
  List command = {0};
  ADD(&command, recipe.java, format("@%s/conf/aot.options", making->home),
      format("-XX:SharedClassListFile=%s", choose_classes(making, classes)),
      format("-XX:SharedArchiveFile=%s", making->draft));
  add_all(&command, making->layout.items);
  for (size_t i = 0; i < recipe.options.count; i++) {
    if (!is_about_layout(recipe.options.items[i])) ADD(&command, recipe.options.items[i]);
  }
  const char *class_path = *recipe.jar ? recipe.jar : up_to_last_jar(recipe.class_path);
  // Another agent would get none of the service's classes from the cache: see OtherAgents.
  if (*class_path && !*recipe.agents) ADD(&command, "-cp", class_path);
  if (*recipe.module_path) ADD(&command, "-p", recipe.module_path);
  if (*recipe.module) ADD(&command, "-m", recipe.module);
  Answer dump = ask_java(command.items, ERRORS_IN_OUTPUT);
  if (!dump.succeeded || !is_file(making->draft)) {
    size_t length = strlen(dump.output);
    remove_drafts(making->folder);
    fail(format("the JVM made no AOT cache: %s",
                dump.output + (length > LAST_BYTES_SHOWN ? length - LAST_BYTES_SHOWN : 0)));
  }
}

void install_draft(const Making *making, const char *name) {
  List sources = split(making->listed, '\n');
  const char *sum_now = sum_sources(sources), *folder = making->folder;
  bool is_same = sum_now && equal(sum_now, making->sources_sum);
  AotKey key = {making->recipe.options_sum,           making->sources_sum, name,
                about_layout(making->recipe.options), making->layout,      sources};
  bool is_written = is_same && (remove(aot_key_in(folder)) == 0 || errno == ENOENT) &&
                    rename(making->draft, aot_cache_in(folder)) == 0 && write_aot_key(folder, key);
  const char *why = strerror(errno);
  remove_drafts(folder);
  if (!is_same) fail("the service's files changed meanwhile, so no cache was made.");
  if (!is_written) fail(format("cannot write the AOT cache in %s: %s", folder, why));
}

void remove_drafts(const char *folder) {
  const char *drafts = drafts_in(folder);
  List names = names_in(drafts);
  for (size_t i = 0; i < names.count; i++) remove(format("%s/%s", drafts, names.items[i]));
  remove(drafts);
}
