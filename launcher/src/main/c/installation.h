// Finds out whether the JVM could use this installation.
#pragma once

#include "obstacle.h"

const char *agent_in(const char *home);

Obstacle obstacle_in_installation(const char *home);

// For a file in conf, which a user may have edited. If it ends within a line, that java is asked.
Obstacle obstacle_in_options_file(const char *java, const char *path);

// The variable that a JVM of our own needs to open the paths in this text, or NULL.
const char *locale_for(const char *paths);
