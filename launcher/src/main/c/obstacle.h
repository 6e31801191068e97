#pragma once

#include "text.h"

// Why a JVM must run as plain java. A seeder saves "why" in the cache, so a path goes into
// "culprit", and an option's value nowhere. "why" is NULL if there is none, and "culprit" may be.
typedef struct {
  const char *why;
  const char *culprit;
  // What to change, as a sentence without its full stop.
  const char *remedy;
  // One of the words of the nodes' PlainStarts. NULL stands for "jvm-options".
  const char *cause;
} Obstacle;

#define NO_OBSTACLE ((Obstacle){0})
#define OBSTACLE(...) ((Obstacle){.why = __VA_ARGS__})

static inline const char *in_words(Obstacle obstacle) {
  return obstacle.culprit ? format("%s (%s)", obstacle.why, obstacle.culprit) : obstacle.why;
}
