// Finds out whether the JVM could use this installation.
#pragma once

#include "obstacle.h"

const char *agent_in(const char *home);

Obstacle obstacle_in_installation(const char *home);
