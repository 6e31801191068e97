// The environment, which a service gets byte for byte but for the variables that lead to us.
#pragma once

#include <stdbool.h>

// The variable's value, or the empty text.
const char *variable(const char *name);

// A shell changes the environment, but its forked child still has the first one in /proc.
// This takes that one for its own, and ends the child.
void take_environment_from(const char *child);

// Takes libfleetwarm.so out of LD_PRELOAD, so that the next JVM does not come back here.
void drop_preload(void);

// For a JVM of our own, which the service's options are not meant for.
void drop_java_options(void);
