#include "processes.h"

#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdlib.h>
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

_Noreturn static void become_own(const char *const *command, const char *const *variables) {
  silence(STDIN_FILENO);
  drop_java_options();
  for (; variables && *variables; variables++) putenv((char *)*variables);
  become(command[0], command);
}

Answer ask_with(const char *const *command, const char *const *variables) {
  int ends[2];
  if (pipe(ends) != 0) return (Answer){false, ""};
  // A process that ignores this signal gets no status.
  sighandler_t on_child = signal(SIGCHLD, SIG_DFL);
  pid_t child = fork();
  if (child == 0) {
    close(ends[0]);
    dup2(ends[1], STDOUT_FILENO);
    dup2(ends[1], STDERR_FILENO);
    become_own(command, variables);
  }
  close(ends[1]);
  const char *output = read_all(ends[0], NULL);
  bool succeeded = status_of(child) == 0;
  signal(SIGCHLD, on_child);
  return (Answer){succeeded, output};
}

Answer ask(const char *const *command) { return ask_with(command, NULL); }

_Noreturn static void become_mute(const char *const *command, const char *const *variables) {
  silence(STDOUT_FILENO);
  silence(STDERR_FILENO);
  become_own(command, variables);
}

void start_detached(const char *const *command, const char *const *variables) {
  pid_t child = fork();
  if (child == 0) {
    if (fork() != 0) _exit(0);
    become_mute(command, variables);
  }
  status_of(child);
}

static long long now_ms(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000LL + now.tv_nsec / 1000000;
}

bool is_beside_first_jvm(void) {
  return getpid() != 1 && (equal(read_file("/proc/1/comm", NULL), "java\n") ||
                           strstr(read_file("/proc/1/maps", NULL), "/libjvm.so"));
}

// A process's state, its parent and so on. Its name, which comes before, may have any letters.
static const char *facts_of(const char *process) {
  const char *end_of_name = strrchr(read_file(format("/proc/%s/stat", process), NULL), ')');
  return end_of_name ? after(end_of_name, ' ') : "";
}

bool has_entered_container(void) {
  const char *process = "self";
  while (!MATCHES(process, "", "0", "1")) process = before(after(facts_of(process), ' '), ' ');
  return equal(process, "0");
}

static bool has_left_a_zombie(void) {
  List children = split(read_file("/proc/1/task/1/children", NULL), ' ');
  for (size_t i = 0; i < children.count; i++) {
    const char *facts = read_file(format("/proc/%s/stat", children.items[i]), NULL);
    if (MATCHES(facts, "* (fleetwarm) Z *")) return true;
  }
  return false;
}

void start_unseen(const char *const *command, const char *const *variables, int longest_ms) {
  int adopts = 0;
  prctl(PR_GET_CHILD_SUBREAPER, &adopts);
  bool would_jvm_adopt = adopts || getpid() == 1 || is_beside_first_jvm();
  pid_t parent = fork();
  if (parent != 0) {
    status_of(parent);
    return;
  }
  pid_t child = fork();
  if (child == 0) become_mute(command, variables);
  long long end_ms = now_ms() + longest_ms;
  while (child > 0 && waitpid(child, NULL, WNOHANG) == 0) {
    if (now_ms() >= end_ms) {
      if (!would_jvm_adopt && !has_left_a_zombie()) break;
      kill(child, SIGKILL);
      status_of(child);
    }
    usleep(500);
  }
  _exit(0);
}
