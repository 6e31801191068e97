#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

static int stop[2];
static pthread_t worker;

// The C library flushes the line at the exit.
void Java_Job_log(void) { fputs("paid\n", popen("cat >audit.part; mv audit.part audit", "w")); }

static void *work(void *unused) {
  char word;
  while (read(stop[0], &word, 1) != 1) {
  }
  return unused;
}

void Java_Job_startWorker(void) {
  if (pipe(stop) == 0) pthread_create(&worker, 0, work, 0);
}

__attribute__((destructor)) static void end(void) {
  if (worker && write(stop[1], "", 1) == 1 && pthread_join(worker, 0) == 0)
    puts("the worker has stopped");
}
