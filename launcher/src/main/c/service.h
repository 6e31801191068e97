// Becomes the user's JVM, with the agent if that JVM can take it.
#pragma once

#include "own_options.h"

// "command" is the service's command line, from the name of java on.
_Noreturn void start_service(const char *home, const char *java, List command,
                             const OwnOptions *own);
