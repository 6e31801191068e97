// How much memory the system has for this process, in bytes.
#pragma once

// The least of the machine's memory and the limits of the process's control groups. MemoryLimit
// reads the same files once the JVM runs.
double memory_limit(void);

// The free memory that lies in whole huge pages, so that the kernel need not compact to give one.
double free_in_huge_pages(void);
