// Room for the frames of shared code, which may be twice as large as the interpreter's.
#pragma once

#include "jvm_options.h"

// Whether the options that double_main_stack adds would decide that thread's size, and the larger
// stacks would neither take memory unused nor count against a limit.
bool can_double_stacks(const JvmOptions *jvm);

// The java command makes the main thread before heap.so can act, so only -Xss can size it.
void double_main_stack(List *command, const JvmOptions *jvm);

// The last -Xss counts, so the service's own go before ours. Returns the given words without them.
List move_stack_sizes(List *command, List given, const JvmOptions *jvm);
