// Fills a folder with an AOT cache and its key. Each of these ends the process if it fails.
//
// A JVM that runs none of the service's code makes the cache, from the jars and a list of names.
// So the cache holds none of the service's values, and a wrong list costs only time.
#pragma once

#include "aot_recipe.h"

// One cache that is being made, and the service's files as they were when that began.
typedef struct {
  const char *home, *folder, *draft;
  Recipe recipe;
  const char *listed, *sources_sum;

  // The flags that decide the layout of objects, as the service's JVM would set them.
  List layout;
} Making;

// It fails at once if no cache can be made for this service.
Making begin_making(const char *home, const char *folder, Recipe recipe);

// Keeps every other process from changing the folder until this one ends. Unless it "waits", it
// returns false if another is at work there.
bool lock_folder(const char *folder, bool waits);

// Returns once no other process is at work there, or after as long as a fetch may take.
void await_folder(const char *folder);

// Takes the text that -XX:DumpLoadedClassList has written so far.
void dump_classes(const Making *making, const char *classes);

// Makes the draft the folder's cache, unless the service's files have changed meanwhile.
// "name" is the one under which the cluster carries it, or NULL.
void install_draft(const Making *making, const char *name);

// A child JVM may still be writing there, so some may stay.
void remove_drafts(const char *folder);
