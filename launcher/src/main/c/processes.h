// Starts programs. A command is its words, with a NULL after the last.
#pragma once

#include <stdbool.h>
#include <stddef.h>

// The command's first word is the name that the program sees.
_Noreturn void become(const char *program, const char *const *command);

// Likewise, but it returns why that failed.
const char *try_to_become(const char *program, const char *const *command);

typedef struct {
  bool succeeded;
  const char *output;
} Answer;

// These give the command no input, and none of the service's variables for the JVM. Every user can
// read a command line, so no option of the service's may be among its words.
// Its errors are in the output.
Answer ask(const char *const *command);

// Its environment gains these texts of the form NAME=VALUE.
Answer ask_with(const char *const *command, const char *const *variables);

// The command's environment gains these texts of the form NAME=VALUE, which may be private.
void start_detached(const char *const *command, const char *const *variables);

// Whether another JVM is this container's first process. A JVM never waits for a child that it has
// adopted, so each orphan would stay a zombie.
bool is_beside_first_jvm(void);

// Whether this process does not descend from the first, as after "docker exec".
bool has_entered_container(void);

// Starts a short command, and leaves this process no child. It waits so long for the command's end,
// as whoever adopts an orphan may never reap it. Then it ends the command, if a JVM would adopt it,
// or if the first process has not reaped an earlier one.
void start_unseen(const char *const *command, const char *const *variables, int longest_ms);

// Puts /dev/null, if there is one, in that descriptor's place.
void silence(int descriptor);

// Waits for a child, and gives its status as a shell does.
int status_of(int child);
