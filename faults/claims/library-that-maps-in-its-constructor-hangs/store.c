#define _GNU_SOURCE
#include <fcntl.h>
#include <link.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

// It takes a while to set itself up, and then maps its data.
static int set_up(struct dl_phdr_info *library, size_t size, void *unused) {
  (void)library, (void)size, (void)unused;
  close(creat("loading", 0600));
  sleep(2);
  if (getenv("MAPS")) mmap(0, 4096, PROT_READ, MAP_PRIVATE, open("store.so", O_RDONLY), 0);
  return 1;
}

static void *set_up_alone(void *unused) {
  set_up(0, 0, unused);
  return 0;
}

__attribute__((constructor)) static void begin(void) {
  const char *way = getenv("MAPS");
  pthread_t thread;
  if (way && !strcmp(way, "on-a-thread")) {
    pthread_create(&thread, 0, set_up_alone, 0);
    pthread_join(thread, 0);
  } else if (!way || strcmp(way, "amid-a-walk")) {
    set_up_alone(0);
  }
}

// As an unwinder does, under another lock of the loader's.
int JNI_OnLoad(void) {
  const char *way = getenv("MAPS");
  if (way && !strcmp(way, "amid-a-walk")) dl_iterate_phdr(set_up, 0);
  return 0x10002;
}
