#include "memory.h"

#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "files.h"

// A block of order N has 2 to the N small pages.
enum { PAGE = 4096, HUGE_ORDER = 9 };

double machines_memory(void) { return (double)sysconf(_SC_PHYS_PAGES) * PAGE; }

// Looks at a group and at those above it. A file with no number sets no limit.
static bool limits(const char *root, const char *group, const char *file) {
  for (;; group = folder_of(group)) {
    double limit = strtod(read_file(format("%s%s/%s", root, group, file), NULL), NULL);
    if (limit > 0 && limit < machines_memory()) return true;
    if (*group != '/') return false;
  }
}

bool has_memory_limit(void) {
  List lines = split(read_file("/proc/self/cgroup", NULL), '\n');
  for (size_t i = 0; i < lines.count; i++) {
    const char *rest = after(lines.items[i], ':'), *group = after(rest, ':');
    if (*rest == ':' && limits("/sys/fs/cgroup", group, "memory.max")) return true;
    if (MATCHES(format(",%s,", before(rest, ':')), "*,memory,*") &&
        limits("/sys/fs/cgroup/memory", group, "memory.limit_in_bytes"))
      return true;
  }
  return false;
}

double free_in_huge_pages(void) {
  double bytes = 0;
  // Each line names a zone, and then counts its free blocks of each order.
  List zones = split(read_file("/proc/buddyinfo", NULL), '\n');
  for (size_t i = 0; i < zones.count; i++) {
    const char *counts = strstr(zones.items[i], " Normal ");
    if (!counts) counts = strstr(zones.items[i], " DMA32 ");
    char *at = counts ? strchr(counts + 1, ' ') : NULL;
    for (int order = 0; at && order < 32; order++) {
      double blocks = strtod(at, &at);
      if (order >= HUGE_ORDER) bytes += blocks * (double)((long)PAGE << order);
    }
  }
  return bytes;
}
