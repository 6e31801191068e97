// "fleetwarm doctor" is a start like any other, but the agent's Doctor ends it before main.
#pragma once

#include "jvm_options.h"
#include "own_options.h"

// Takes what start_service does. Exits with 0 if that JVM would share code, and else with 1.
_Noreturn void examine(const char *home, const char *java, List command, OwnOptions own);

// For start_service: a note if the JVM is kept from huge pages, the command line that examines,
// and the verdict if there is none.
void advise_on_pages(const JvmOptions *jvm);
List for_examination(List command);
_Noreturn void refuse(Obstacle obstacle);
