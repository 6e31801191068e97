#define _GNU_SOURCE
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

static void *map(void *unused) {
  (void)unused;
  return mmap(0, 4096, PROT_READ, MAP_SHARED, memfd_create("store", 0), 0);
}

// Ends the process if the mapping has to wait for a JVM that has stopped.
static void map_at_exit(void) {
  alarm(9);
  map(0);
}

// The loader holds its lock meanwhile.
__attribute__((constructor)) static void load(void) {
  const char *moment = getenv("MOMENT");
  if (strcmp(moment, "in-a-constructor") == 0) {
    map(0);
  } else if (strcmp(moment, "on-a-constructors-thread") == 0) {
    pthread_t thread;
    pthread_create(&thread, 0, map, 0);
    pthread_join(thread, 0);
  } else if (strcmp(moment, "after-a-fork") == 0) {
    pid_t child = fork();
    if (child == 0) {
      alarm(20);
      _exit(map(0) == MAP_FAILED);
    }
    int status;
    waitpid(child, &status, 0);
    if (status != 0) _exit(3);
  } else if (strcmp(moment, "at-exit") == 0) {
    atexit(map_at_exit);
  }
}
