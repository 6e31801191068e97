// Finds out whether a JDK would start with the agent. Only a shim or a linked runtime is asked.
#pragma once

#include "jvm_options.h"

typedef struct {
  const char *java, *folder;
  const char *version;  // Empty if there is no release file.
  bool is_linked;       // Whether jlink has made it.
  bool is_behind_shim;  // Whether its java is another program, which starts the real one.
} Jdk;

// Whether it is anything but the java of a JDK.
bool is_shim(const char *java);

Jdk jdk_of(const char *java);

// Whether it comes with an archive of classes, which jlink makes only on request.
bool has_archive(const Jdk *jdk);

const char *heap_library_in(const char *home, const Jdk *jdk);

// It adds the options that are built into the runtime to "jvm".
Obstacle obstacle_to_agent(const char *home, const Jdk *jdk, JvmOptions *jvm);
