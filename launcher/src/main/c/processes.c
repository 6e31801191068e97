#include "processes.h"

#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#include "environment.h"
#include "files.h"
#include "messages.h"

const char *try_to_become(const char *program, const char *const *command) {
  execvp(program, (char *const *)command);
  return strerror(errno);
}

void become(const char *program, const char *const *command) {
  fail(format("cannot run %s: %s", program, try_to_become(program, command)));
}

void silence(int descriptor) {
  int nothing = open("/dev/null", O_RDWR);
  if (nothing >= 0 && nothing != descriptor) {
    dup2(nothing, descriptor);
    close(nothing);
  }
}

int status_of(int child) {
  int status;
  if (child < 0 || TEMP_FAILURE_RETRY(waitpid(child, &status, 0)) != child) return 127;
  return WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
}

_Noreturn static void become_own(const char *const *command) {
  silence(STDIN_FILENO);
  drop_java_options();
  become(command[0], command);
}

Answer ask(const char *const *command, Errors errors) {
  int ends[2];
  if (pipe(ends) != 0) return (Answer){false, ""};
  // A process that ignores this signal gets no status.
  sighandler_t on_child = signal(SIGCHLD, SIG_DFL);
  pid_t child = fork();
  if (child == 0) {
    close(ends[0]);
    dup2(ends[1], STDOUT_FILENO);
    if (errors == ERRORS_IN_OUTPUT) dup2(ends[1], STDERR_FILENO);
    become_own(command);
  }
  close(ends[1]);
  const char *output = read_all(ends[0], NULL);
  bool succeeded = status_of(child) == 0;
  signal(SIGCHLD, on_child);
  return (Answer){succeeded, output};
}

void start_detached(const char *const *command) {
  pid_t child = fork();
  if (child == 0) {
    if (fork() != 0) _exit(0);
    silence(STDOUT_FILENO);
    silence(STDERR_FILENO);
    become_own(command);
  }
  status_of(child);
}

static long long now_ms(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000LL + now.tv_nsec / 1000000;
}

void start_unseen(const char *const *command, int longest_ms) {
  int adopts = 0;
  prctl(PR_GET_CHILD_SUBREAPER, &adopts);
  if (!adopts && getpid() != 1) {
    start_detached(command);
    return;
  }
  pid_t child = fork();
  if (child == 0) {
    silence(STDERR_FILENO);
    become_own(command);
  }
  long long end_ms = now_ms() + longest_ms;
  while (child > 0 && waitpid(child, NULL, WNOHANG) == 0) {
    if (now_ms() >= end_ms) kill(child, SIGKILL);
    usleep(500);
  }
}
