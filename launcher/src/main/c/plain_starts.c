#include "plain_starts.h"

#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#include "environment.h"
#include "files.h"
#include "http.h"
#include "own_options.h"
#include "processes.h"
#include "words.h"

enum { LONGEST_LIFE_S = 30, LONGEST_DELAY_MS = 50 };

// The option's last value, or the default.
static const char *value_of(const char *option, const char *words, const char *value) {
  List all = split(words, ';');
  for (size_t i = 0; i < all.count; i++) {
    const char *word = percent_decoded(all.items[i]);
    if (equal(word, option) && i + 1 < all.count) {
      value = percent_decoded(all.items[++i]);
    } else if (equal(before(word, '='), option)) {
      value = after(word, '=');
    }
  }
  return value;
}

static const char *cache_in(const char *words) {
  return value_of("--cache", words, variable("FLEETWARM_CACHE"));
}

static List nodes_in(const char *words) {
  List nodes = {0};
  char *rest = (char *)format("%s", cache_in(words));
  for (const char *address; (address = strsep(&rest, ", \t\n"));) {
    if (*address) ADD(&nodes, address);
  }
  return nodes;
}

void count_plain_start(const char *home, const char *cause, const char *words) {
  if (*cache_in(words)) {
    start_unseen(ITEMS(format("%s/fleetwarm", home), COUNT_PLAIN, cause),
                 ITEMS(format(HELPERS_WORDS "=%s", words)), LONGEST_DELAY_MS);
  }
}

const char *key_file_in(const char *words) {
  const char *named = value_of("--key-file", words, variable("FLEETWARM_KEY_FILE"));
  const char *config = variable("XDG_CONFIG_HOME");
  if (!*config && *variable("HOME")) config = format("%s/.config", variable("HOME"));
  return *named || !*config ? named : format("%s/fleetwarm/fleet.key", config);
}

// A pipe can be read only once, and whether a text is a key is for the agent to say.
bool has_no_key(const char *words) {
  const char *path = key_file_in(words);
  struct stat file;
  return *path && (euidaccess(path, R_OK) != 0 || stat(path, &file) != 0 || S_ISDIR(file.st_mode) ||
                   (S_ISREG(file.st_mode) && !*read_file(path, NULL)));
}

// The name is the one part of a key that is no secret.
static const char *service_of(const char *key_file) {
  List lines = split(is_file(key_file) ? read_file(key_file, NULL) : "", '\n');
  for (size_t i = 0; i < lines.count; i++) {
    List parts = split_words(lines.items[i], OURS);
    if (parts.count == 4 && MATCHES(parts.items[0], "service", "service-reader")) {
      return parts.items[1];
    }
  }
  return "";
}

// Whoever waits for the end of one of the service's pipes or locks must not wait for this process.
static void let_go_of_the_service(void) {
  List open = names_in("/proc/self/fd");
  for (size_t i = 0; i < open.count; i++) close(atoi(open.items[i]));
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, NULL);
  signal(SIGALRM, SIG_DFL);
  alarm(LONGEST_LIFE_S);
}

void tell_a_node(const char *cause, const char *words) {
  let_go_of_the_service();
  const char *path = format("/plain-starts?cause=%s&service=%s&name=%s", for_a_query(cause),
                            for_a_query(service_of(key_file_in(words))),
                            for_a_query(value_of("--name", words, "")));
  List nodes = nodes_in(words);
  for (size_t i = 0; i < nodes.count; i++) {
    // One that is silent may only be paused.
    if (post_to_node(nodes.items[i], path) != HTTP_FAILED) return;
  }
}
