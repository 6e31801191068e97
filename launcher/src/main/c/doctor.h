// "fleetwarm doctor" is a start like any other, but the agent's Doctor ends it before main.
#pragma once

#include "obstacle.h"
#include "own_options.h"

// Takes what start_service does. Exits with 0 if that JVM would share code, and else with 1.
_Noreturn void examine(const char *home, const char *java, List command, OwnOptions own);

// For start_service: the command line that examines, and the verdict if there is none.
List for_examination(List command);
_Noreturn void refuse(Obstacle obstacle);
