// The options of "fleetwarm java". conf/commands lists those that go to the agent.
#pragma once

#include "text.h"

typedef struct {
  List for_agent;     // Each with its value behind "=".
  const char *wrong;  // What is wrong with them, or NULL.
  bool seeds, may_seed, wants_help;
  bool is_inherited;  // Whether it is FLEETWARM_OPTIONS that lets it seed.

  // Whether a wrong value ends the start. The agent, which reads the values, sees to that.
  bool must_be_right;

  // For "fleetwarm doctor", which runs no service and leaves nothing behind.
  bool examines;
  // The script whose interpreter this java is, with its arguments; or NULL.
  const char *const *script;
} OwnOptions;

// Reads those in FLEETWARM_OPTIONS, and then these. That variable is for one JVM and not for those
// that it starts, so this removes it.
OwnOptions take_own_options(const char *home, List words);

// The variable in which a helper gets the agent's words. CannotSeed has the same name.
#define HELPERS_WORDS "FLEETWARM_HELPER_OPTIONS"

// The text that Arguments.ofAgent reads.
const char *agent_words(const OwnOptions *own);
