// Runs a service once, and keeps its classes in a JDK AOT cache.
#pragma once

#include "text.h"

// "prepare --aot". It takes the words before "--", and the JVM's arguments.
void prepare_aot(const char *home, List words, List arguments);
