// Sends an AOT cache through the cluster, under a name that stands for all that it was made of.
// These say what went wrong, and return whether they succeeded. "build" is the fingerprint of a
// seeder, to whose build the cache is attached, or empty.
#pragma once

#include "aot_cache.h"

// NULL if the cluster is to carry no such cache.
const char *name_of(const Making *making);

// Into the draft.
bool fetch_draft(const Making *making, const char *name, const char *build);

// From the folder, once the draft is installed.
bool publish_cache(const Making *making, const char *name, const char *build);

// Takes the cache out of the folder if a node says that it is revoked.
void drop_if_revoked(const char *home, const char *folder, Recipe recipe, const char *name);
