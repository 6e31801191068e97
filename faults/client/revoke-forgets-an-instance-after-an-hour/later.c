/* Puts this process's steady clock ahead by as many seconds as the file "ahead" has bytes. */
#define _GNU_SOURCE
#include <pthread.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static long ahead(void) {
  struct stat file;
  return stat("ahead", &file) == 0 ? file.st_size : 0;
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  int status = syscall(SYS_clock_gettime, clock, time);
  if (status == 0 && clock == CLOCK_MONOTONIC) time->tv_sec += ahead();
  return status;
}

/* The JVM's timed waits go by that clock. */
int pthread_cond_timedwait(pthread_cond_t *on, pthread_mutex_t *lock, const struct timespec *end) {
  struct timespec real = {end->tv_sec - ahead(), end->tv_nsec};
  return pthread_cond_clockwait(on, lock, CLOCK_MONOTONIC, &real);
}
