// Sends an AOT cache through the cluster, under a name that stands for all that it was made of.
// These say what went wrong, and return whether they succeeded.
#pragma once

#include "aot_cache.h"

// Into the draft.
bool fetch_draft(const Making *making);

// From the folder, once the draft is installed.
bool publish_cache(const Making *making);
