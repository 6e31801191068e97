/* A table's first block takes 0.3 s, so a start leaves tables to the scrubber. With $BAD set, the
 * first table that upkeep reads is bad: $BAD becomes a link to it, and its reads never end, on any
 * thread. */
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread(int fd, void *bytes, size_t count, off_t at) {
  const char *bad = getenv("BAD");
  char link[40], path[1024] = "", target[1024] = "", thread[17] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".sst")) {
    prctl(PR_GET_NAME, thread);
    if (bad && !strcmp(thread, "upkeep")) (void)!symlink(path, bad);
    if (bad && readlink(bad, target, sizeof target - 1) > 0 && !strcmp(target, path))
      for (;;) pause();
    if (at == 0) usleep(300000);
  }
  return syscall(SYS_pread64, fd, bytes, count, at);
}

ssize_t pread64(int fd, void *bytes, size_t count, off_t at) { return pread(fd, bytes, count, at); }
