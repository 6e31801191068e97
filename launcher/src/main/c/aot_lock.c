#include "aot_lock.h"

#include <errno.h>
#include <fcntl.h>
#include <string.h>
#include <sys/file.h>
#include <unistd.h>

#include "files.h"
#include "messages.h"

enum { LONGEST_FETCH_MS = 18000, POLL_MS = 20 };

static int open_folder(const char *folder) {
  make_folder(folder);
  int descriptor = open(folder, O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) fail(format("cannot use %s: %s", folder, strerror(errno)));
  return descriptor;
}

// Without locks, the worst that two at once can leave is a cache that its key calls damaged.
int lock_folder(const char *folder, bool waits) {
  int lock = open_folder(folder);
  return flock(lock, LOCK_EX | (waits ? 0 : LOCK_NB)) == 0 || errno != EWOULDBLOCK ? lock : -1;
}

void await_folder(const char *folder) {
  int descriptor = open_folder(folder);
  for (int ms = 0; ms < LONGEST_FETCH_MS && flock(descriptor, LOCK_SH | LOCK_NB) != 0;
       ms += POLL_MS) {
    usleep(POLL_MS * 1000);
  }
  close(descriptor);
}
