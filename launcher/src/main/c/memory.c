#include "memory.h"

#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "files.h"

// A block of order N has 2 to the N small pages.
enum { PAGE = 4096, HUGE_ORDER = 9 };

// What the processes of a group hold that the kernel cannot drop. "row" starts that line.
static double held_in(const char *folder, const char *row) {
  const char *rows = format("\n%s", read_file(format("%s/memory.stat", folder), NULL));
  const char *line = strstr(rows, format("\n%s ", row));
  return line ? strtod(after(line, ' '), NULL) : 0;
}

// Applies the limits of a group and of those above it. A file with no number sets none.
static void narrow(Memory *memory, double machine, const char *root, const char *group,
                   const char *file, const char *row) {
  for (;; group = folder_of(group)) {
    const char *folder = format("%s%s", root, group);
    double limit = strtod(read_file(format("%s/%s", folder, file), NULL), NULL);
    if (limit > 0 && limit < machine) {
      double left = limit - held_in(folder, row);
      if (limit < memory->limit) memory->limit = limit;
      if (left < memory->left) memory->left = left;
    }
    if (*group != '/') return;
  }
}

Memory memory_for_process(void) {
  double machine = (double)sysconf(_SC_PHYS_PAGES) * PAGE;
  Memory memory = {.limit = machine, .left = machine};
  List lines = split(read_file("/proc/self/cgroup", NULL), '\n');
  for (size_t i = 0; i < lines.count; i++) {
    const char *rest = after(lines.items[i], ':'), *group = after(rest, ':');
    if (*rest == ':') {
      narrow(&memory, machine, "/sys/fs/cgroup", group, "memory.max", "anon");
    } else if (MATCHES(format(",%s,", before(rest, ':')), "*,memory,*")) {
      narrow(&memory, machine, "/sys/fs/cgroup/memory", group, "memory.limit_in_bytes",
             "total_rss");
    }
  }
  return memory;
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
