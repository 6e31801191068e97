// How much memory the system has for this process, in bytes.
#pragma once

#include <stdbool.h>

double machines_memory(void);

// Whether a control group holds the process to less than that. MemoryLimit reads the same files
// once the JVM runs.
bool has_memory_limit(void);

// The free memory that lies in whole huge pages, so that the kernel need not compact to give one.
double free_in_huge_pages(void);
