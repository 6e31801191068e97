#include "aot_recipe.h"

#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

#include "aot_key.h"
#include "files.h"
#include "messages.h"

// AotTraining knows the list by this ending.
#define LIST_ENDING ".classes"

enum { JAVA, JAR, CLASS_PATH, MODULE_PATH, MODULE, AGENTS, OPTIONS_SUM, WORDS, FIRST_OPTION };

Recipe recipe_for(const Jdk *jdk, const JvmOptions *jvm, const char *words) {
  Recipe recipe = {jdk->java,
                   jvm->jar,
                   jvm->class_path,
                   jvm->module_path,
                   "",
                   join(jvm->agents, "\n"),
                   sum_options(jdk, jvm),
                   words,
                   {0}};
  for (size_t i = 0; i < jvm->class_options.count; i++) {
    const char *option = jvm->class_options.items[i];
    if (MATCHES(option, "-m", "--module", "--module=*") && jvm->program.count > 0) {
      recipe.module = jvm->program.items[0];
    } else if (*option == '-' && !MATCHES(option, "-javaagent:*")) {
      ADD(&recipe.options, option);
    }
  }
  if (jvm->agents.count > 0) ADD(&recipe.options, "--add-modules=java.instrument");
  add_all(&recipe.options, jvm->layout_options.items);
  return recipe;
}

bool is_told_to_seed(Recipe recipe) { return MATCHES(format(";%s;", recipe.words), "*;--seed;*"); }

const char *drafts_in(const char *folder) {
  const char *drafts = format("%s/fleetwarm.drafts", folder);
  make_folder(drafts);
  return drafts;
}

static const char *recipe_of(const char *class_list) {
  return format("%.*s", (int)(strlen(class_list) - strlen(LIST_ENDING)), class_list);
}

// A JVM keeps its list open, and the kernel gives no lease on a file that is open for writing.
static bool is_abandoned(const char *class_list) {
  int descriptor = open(class_list, O_RDONLY | O_NONBLOCK | O_CLOEXEC);
  if (descriptor < 0) return false;
  // The signal for a broken lease must not end this start.
  bool is_free =
      fcntl(descriptor, F_SETSIG, SIGURG) == 0 && fcntl(descriptor, F_SETLEASE, F_RDLCK) == 0;
  close(descriptor);
  return is_free;
}

// Starts that are never chosen to seed leave theirs, in a folder that may outlive them.
// So this removes old ones, and tells whether there is room for more.
static bool tidy_drafts(const char *drafts) {
  enum { DAY_S = 86400, MOST_FILES = 64 };
  List names = names_in(drafts);
  for (size_t i = 0; i < names.count; i++) {
    const char *path = format("%s/%s", drafts, names.items[i]);
    struct stat file;
    if (lstat(path, &file) == 0 && file.st_mtime < time(NULL) - DAY_S) unlink(path);
    if (names.count >= MOST_FILES && MATCHES(path, "*" LIST_ENDING) && is_abandoned(path)) {
      unlink(recipe_of(path));
      unlink(path);
    }
  }
  return names_in(drafts).count < MOST_FILES;
}

const char *keep_recipe(const char *folder, Recipe recipe) {
  if (!tidy_drafts(drafts_in(folder)) && !is_told_to_seed(recipe)) return NULL;
  // Options may be private, and such a file is for its owner alone.
  char *path = (char *)format("%s/XXXXXX", drafts_in(folder));
  int descriptor = recipe.options_sum ? mkstemp(path) : -1;
  FILE *file = descriptor < 0 ? NULL : fdopen(descriptor, "w");
  if (!file) return NULL;
  List texts = {0};
  ADD(&texts, recipe.java, recipe.jar, recipe.class_path, recipe.module_path, recipe.module,
      recipe.agents, recipe.options_sum, recipe.words);
  add_all(&texts, recipe.options.items);
  sighandler_t on_size = signal(SIGXFSZ, SIG_IGN);
  for (size_t i = 0; i < texts.count; i++)
    fwrite(texts.items[i], 1, strlen(texts.items[i]) + 1, file);
  bool failed = ferror(file);
  failed |= fclose(file) != 0;
  signal(SIGXFSZ, on_size);
  if (failed) unlink(path);
  return failed ? NULL : format("%s" LIST_ENDING, path);
}

Recipe recipe_beside(const char *class_list) {
  List texts = {0};
  if (MATCHES(class_list, "*" LIST_ENDING)) {
    texts = read_texts(recipe_of(class_list));
  }
  if (texts.count < FIRST_OPTION) fail(format("there is no recipe beside %s.", class_list));
  const char **text = texts.items;
  return (Recipe){
      text[JAVA],        text[JAR],    text[CLASS_PATH],
      text[MODULE_PATH], text[MODULE], text[AGENTS],
      text[OPTIONS_SUM], text[WORDS],  {text + FIRST_OPTION, texts.count - FIRST_OPTION}};
}
