/* Once the file $CUT exists, the next write to a log finds it just truncated, as by logrotate's
 * copytruncate. */
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t write(int fd, const void *bytes, size_t count) {
  char link[40], path[1024] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  ssize_t length = readlink(link, path, sizeof path - 1);
  int is_log = length > 4 && strstr(path, "/store/") && !strcmp(path + length - 4, ".log");
  if (is_log && !unlink(getenv("CUT")) && truncate(path, 0)) abort();
  return syscall(SYS_write, fd, bytes, count);
}
