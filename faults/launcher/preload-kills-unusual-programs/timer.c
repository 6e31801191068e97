// Samples by the clock from the program's start, as a profiler may.
#include <signal.h>
#include <stddef.h>
#include <sys/time.h>

static void sample(int number) { (void)number; }

__attribute__((constructor)) static void start(void) {
  signal(SIGALRM, sample);
  setitimer(ITIMER_REAL, &(struct itimerval){{0, 1000}, {0, 1000}}, NULL);
}
