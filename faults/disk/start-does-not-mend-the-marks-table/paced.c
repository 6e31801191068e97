/* Through LD_PRELOAD, a disk that reads 125 MB a second and has nothing in the page cache. */
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread(int fd, void *into, size_t bytes, off_t at) {
  usleep(bytes / 125);
  return syscall(SYS_pread64, fd, into, bytes, at);
}

ssize_t pread64(int fd, void *into, size_t bytes, off64_t at) { return pread(fd, into, bytes, at); }
