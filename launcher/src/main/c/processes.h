// Starts programs. A command is its words, with a NULL after the last.
#pragma once

#include <stdbool.h>

// The command's first word is the name that the program sees.
_Noreturn void become(const char *program, const char *const *command);

// Likewise, but it returns why that failed.
const char *try_to_become(const char *program, const char *const *command);

typedef struct {
  bool succeeded;
  const char *output;
} Answer;

typedef enum { ERRORS_IN_OUTPUT, ERRORS_SHOWN } Errors;

// These two give the command no input, and none of the service's variables for the JVM.
Answer ask(const char *const *command, Errors errors);
void start_detached(const char *const *command);

// Likewise, but it leaves this process no child. One that adopts orphans, as a container's first
// does, waits for the command instead, and ends it after so long.
void start_unseen(const char *const *command, int longest_ms);

// Puts /dev/null, if there is one, in that descriptor's place.
void silence(int descriptor);

// Waits for a child, and gives its status as a shell does.
int status_of(int child);
