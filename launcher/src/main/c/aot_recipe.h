// All that the making of an AOT cache needs to know of a service, but for its list of classes.
#pragma once

#include "jdk.h"

typedef struct {
  const char *java, *jar, *class_path, *module_path;

  // The main module, and the jars of other agents on a line each; or empty texts.
  const char *module, *agents;

  const char *options_sum;

  // The agent's words, which say how to reach the cluster.
  const char *words;

  // Those of the service's options that bear on what the cache holds.
  List options;
} Recipe;

// Its sum of the options is NULL if the runtime cannot be read.
Recipe recipe_for(const Jdk *jdk, const JvmOptions *jvm, const char *words);

// Where caches and lists of classes lie until they are whole. It is made if it is missing.
const char *drafts_in(const char *folder);

// Keeps the recipe among the drafts, and returns the file beside it in which a JVM is to list its
// classes. That is NULL if the folder cannot be written.
const char *keep_recipe(const char *folder, Recipe recipe);

Recipe recipe_beside(const char *class_list);

// Whether it is of a JVM with --seed, and not of one that may be chosen.
bool is_told_to_seed(Recipe recipe);
