#include "aot_withdrawal.h"

#include <poll.h>
#include <signal.h>
#include <unistd.h>

#include "files.h"
#include "http.h"
#include "plain_starts.h"
#include "processes.h"

enum { WAIT_MS = 100, MOST_NODES = 7 };

// AotCopy notes the name, the cluster and its count of the purges that came before the cache.
static const char *question(const char *folder, AotFit fit) {
  List noted = split(read_file(format("%s/fleetwarm.purges", folder), NULL), ' ');
  bool knows = noted.count == 3 && equal(noted.items[0], fit.name);
  return format("/aot-caches?name=%s&service=%s&cluster=%s&purges=%s", for_a_query(fit.name),
                for_a_query(fit.service), for_a_query(knows ? noted.items[1] : "0"),
                for_a_query(knows ? noted.items[2] : "0"));
}

bool is_aot_cache_withdrawn(const char *folder, AotFit fit, const char *words) {
  List nodes = nodes_in(words);
  int ends[2];
  if (nodes.count == 0 || pipe(ends) != 0) return false;
  const char *path = question(folder, fit);
  sighandler_t on_child = signal(SIGCHLD, SIG_DFL);
  pid_t askers[MOST_NODES];
  size_t count = 0;
  for (; count < nodes.count && count < MOST_NODES && (askers[count] = fork()) >= 0; count++) {
    if (askers[count] == 0) {
      char told = (char)ask_node(nodes.items[count], "GET", path);
      _exit((told == HTTP_OK || told == HTTP_GONE) && write(ends[1], &told, 1) != 1);
    }
  }
  close(ends[1]);
  char first = HTTP_SILENT;
  bool is_answered = poll(&(struct pollfd){.fd = ends[0], .events = POLLIN}, 1, WAIT_MS) > 0 &&
                     read(ends[0], &first, 1) == 1;
  for (size_t i = 0; i < count; i++) kill(askers[i], SIGKILL);
  for (size_t i = 0; i < count; i++) status_of(askers[i]);
  close(ends[0]);
  signal(SIGCHLD, on_child);
  return is_answered && first == HTTP_GONE;
}
