// A JVM cannot give up the classes of its AOT cache, so the launcher asks the nodes first.
#pragma once

#include <stdbool.h>

#include "aot_key.h"

// Whether a node says within a tenth of a second that the folder's cache, which the cluster carries
// under the fit's name, is revoked or was purged. "words" are the agent's options.
bool is_aot_cache_withdrawn(const char *folder, AotFit fit, const char *words);
