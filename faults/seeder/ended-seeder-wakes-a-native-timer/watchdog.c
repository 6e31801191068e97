// Ends a job that has run for an hour.
#include <pthread.h>
#include <unistd.h>

static void *watch(void *unused) {
  sleep(3600);
  _exit(124);
  return unused;
}

void Java_Guarded_startWatchdog(void) {
  pthread_t thread;
  pthread_create(&thread, NULL, watch, NULL);
}
