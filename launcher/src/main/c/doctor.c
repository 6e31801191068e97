#include "doctor.h"

#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#include "jvm_options.h"
#include "messages.h"
#include "processes.h"
#include "service.h"

// How the start ends once it has told its verdict. Doctor has the same numbers.
// Neither a signal nor sysexits.h gives one of them.
enum { SHARES = 213, DOES_NOT_SHARE = 214 };

static void tell(Obstacle obstacle) {
  printf("No: %s.\n", in_words(obstacle));
  if (obstacle.remedy) printf("%s.\n", obstacle.remedy);
}

void refuse(Obstacle obstacle) {
  tell(obstacle);
  exit(DOES_NOT_SHARE);
}

List for_examination(List command) {
  List examining = {0};
  // With --dry-run, main does not run even if the agent never starts.
  ADD(&examining, command.items[0], "--dry-run", "-Dfleetwarm.doctor=");
  add_all(&examining, command.items + 1);
  return examining;
}

void examine(const char *home, const char *java, List command, OwnOptions own) {
  JvmOptions jvm = read_jvm_options(command.items + 1);
  if (jvm.runs_nothing || (jvm.program.count == 0 && !jvm.obstacle.why)) {
    say("give the arguments that start the service, with its jar or main class");
    exit(2);
  }
  own.examines = true;
  signal(SIGCHLD, SIG_DFL);
  pid_t child = fork();
  if (child == 0) start_service(home, java, command, &own);
  int status = status_of(child);
  if (status != SHARES && status != DOES_NOT_SHARE) {
    tell(OBSTACLE("the JVM or its agent does not start with these arguments",
                  .remedy = "Mend what the lines above tell"));
  }
  exit(status == SHARES ? 0 : 1);
}
