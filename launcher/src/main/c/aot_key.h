// The JDK does not notice every change to a service's files, and would then run the old classes of
// its AOT cache. So AotFolder writes a key beside the cache, whose lines are:
//
//   the name of this format
//   the checksum of the options that bear on classes, and of the JDK
//   the checksum of the cache
//   the checksum of the service's files, as they were before the cache was made
//   the options about the layout of objects, and then the layout that they gave
//   "carried" and its name in the cluster, or "local"
//   "service" and the name in the key that fetched or published it, if that has one
//   the service's files, as AotSources lists them
#pragma once

#include "jdk.h"

const char *aot_cache_in(const char *folder);
const char *aot_key_in(const char *folder);

// Where it may not write, the cache stays.
void drop_aot_cache(const char *folder);

// These two give NULL if a file is not as it should be. "sources" are lines of AotSources.
const char *sum_options(const Jdk *jdk, const JvmOptions *jvm);
const char *sum_sources(List sources);

typedef struct {
  const char *misfit;        // Why the folder does not fit this start, or NULL.
  unsigned long long stamp;  // Which jars were checked, as CachedJars works it out.
  const char *name;          // That of a fitting cache in the cluster, or NULL.
  const char *service;       // Whose build it is there, or the empty text.
} AotFit;

AotFit check_aot_key(const char *folder, const Jdk *jdk, const JvmOptions *jvm);
