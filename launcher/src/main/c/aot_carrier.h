// Sends an AOT cache through the cluster, under a name that stands for all that it was made of.
// These say what went wrong, and return whether they succeeded. "build" is the fingerprint of a
// seeder, to whose build the cache is attached, or empty.
#pragma once

#include "aot_cache.h"

// Into the draft.
bool fetch_draft(const Making *making, const char *build);

// From the folder, once the draft is installed.
bool publish_cache(const Making *making, const char *build);
