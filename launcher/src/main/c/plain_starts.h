// Has a node count a start that runs as plain java. That JVM may be one in which nothing of ours
// works, and its container may have no room for a second, so a small process of ours does it.
#pragma once

#include <stdbool.h>

#include "text.h"

// The launcher's first word in that process.
#define COUNT_PLAIN "--count-plain"

// Starts that process if a cache is named, as start_unseen does. "words" are the agent's options.
void count_plain_start(const char *home, const char *cause, const char *words);

// As FleetKey.locate finds it, or the empty text if only the JVM can tell.
const char *key_file_in(const char *words);

// Whether there is nothing to read in the place of the key.
bool has_no_key(const char *words);

// That process's work. It tells the first node that listens, and ends within half a minute.
void tell_a_node(const char *cause, const char *words);
