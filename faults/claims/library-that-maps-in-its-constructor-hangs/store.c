#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

// It takes a while to set itself up, and then maps its data.
__attribute__((constructor)) static void begin(void) {
  close(creat("loading", 0600));
  sleep(2);
  if (getenv("MAPS")) mmap(0, 4096, PROT_READ, MAP_PRIVATE, open("store.so", O_RDONLY), 0);
}
