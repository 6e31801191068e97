// The part of "prepare --aot" that must come before a JVM: reading the service's options as a start
// does, and finding whether a JVM is needed and has room. The class Prepare does the rest.
#pragma once

#include "text.h"

// It takes the words before "--", and the JVM's arguments.
void prepare_aot(const char *home, List words, List arguments);

// Does one of a start's steps for the class Launcher, on the texts of standard input.
_Noreturn void serve_prepare(const char *step);
