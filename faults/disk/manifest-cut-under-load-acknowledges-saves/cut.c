/* Once the file $CUT exists, the next write to a manifest that is not empty finds it just
 * truncated, as by logrotate's copytruncate. */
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
  int is_manifest = length > 0 && strstr(path, "/store/MANIFEST-");
  if (is_manifest && lseek(fd, 0, SEEK_CUR) > 0 && !unlink(getenv("CUT")) && truncate(path, 0))
    abort();
  return syscall(SYS_write, fd, bytes, count);
}
