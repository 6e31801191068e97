// While the file $FAILURES exists, syncs of files that end in $FAILING_SUFFIX fail. Each adds a
// byte to it.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int sync_or_fail(long call, int file) {
  char link[64], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  const char *suffix = readlink(link, path, sizeof path - 1) > 0 ? strrchr(path, '.') : NULL;
  if (suffix && !strcmp(suffix, getenv("FAILING_SUFFIX"))) {
    int failures = open(getenv("FAILURES"), O_WRONLY | O_APPEND);
    if (failures >= 0 && write(failures, "x", 1) == 1) {
      close(failures);
      errno = EIO;
      return -1;
    }
  }
  return syscall(call, file);
}

int fsync(int file) { return sync_or_fail(SYS_fsync, file); }

int fdatasync(int file) { return sync_or_fail(SYS_fdatasync, file); }
