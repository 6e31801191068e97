/* While the file $FROZEN exists, making a file under $FAULT_DIR hangs, as writes and syncs do
 * through disk.c. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int hanging_open(const char *path, int flags, int mode) {
  const char *dir = getenv("FAULT_DIR"), *frozen = getenv("FROZEN");
  if (dir && frozen && (flags & O_CREAT) && !strncmp(path, dir, strlen(dir)))
    while (!access(frozen, F_OK)) usleep(10000);
  return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}

__asm__(".globl open, open64\n.set open, hanging_open\n.set open64, hanging_open");
