/* Reading the first block of a table takes a second, so a start leaves tables to the scrubber.
 * On the thread $HANGING_THREAD it never ends, and makes the file $HAS_HUNG. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread(int fd, void *bytes, size_t count, off_t at) {
  const char *hanging = getenv("HANGING_THREAD");
  char link[40], path[1024] = "", thread[17] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (hanging && at == 0 && readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".sst")) {
    prctl(PR_GET_NAME, thread);
    if (!strcmp(thread, hanging))
      for (close(creat(getenv("HAS_HUNG"), 0600));;) pause();
    sleep(1);
  }
  return syscall(SYS_pread64, fd, bytes, count, at);
}

ssize_t pread64(int fd, void *bytes, size_t count, off_t at) { return pread(fd, bytes, count, at); }
