// How much memory the system has for this process, in bytes.
#pragma once

typedef struct {
  // The least of the machine's memory and the limits of the process's control groups.
  double limit;

  // The least that any of those limits leaves beside what its group's processes hold now.
  double left;
} Memory;

// MemoryLimit reads the same files once the JVM runs.
Memory memory_for_process(void);

// The free memory that lies in whole huge pages, so that the kernel need not compact to give one.
double free_in_huge_pages(void);
