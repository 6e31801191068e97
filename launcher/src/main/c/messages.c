#include "messages.h"

#include <signal.h>
#include <stdio.h>
#include <stdlib.h>

void say(const char *message) {
  sighandler_t on_pipe = signal(SIGPIPE, SIG_IGN), on_size = signal(SIGXFSZ, SIG_IGN);
  fprintf(stderr, "fleetwarm: %s\n", message);
  signal(SIGPIPE, on_pipe);
  signal(SIGXFSZ, on_size);
}

void fail(const char *message) {
  say(message);
  exit(1);
}
