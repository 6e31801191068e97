#include "free_memory.h"

#include <stdlib.h>
#include <string.h>

#include "files.h"

#define GROUPS "/sys/fs/cgroup"

// What one version of control groups calls its folder, two files, and a line of memory.stat.
typedef struct {
  const char *root, *limit, *usage, *unused_cache;
} Version;

static const Version FIRST = {GROUPS "/memory", "memory.limit_in_bytes", "memory.usage_in_bytes",
                              "total_inactive_file *"};
static const Version SECOND = {GROUPS, "memory.max", "memory.current", "inactive_file *"};

// Or the empty text.
static const char *line_like(const char *path, const char *pattern) {
  List lines = split(read_file(path, NULL), '\n');
  for (size_t i = 0; i < lines.count; i++) {
    if (MATCHES(lines.items[i], pattern)) return lines.items[i];
  }
  return "";
}

static long long number_in(const char *path, const char *pattern) {
  return atoll(after(line_like(path, pattern), ' '));
}

long long free_memory(void) {
  const char *line = line_like("/proc/self/cgroup", "*[:,]memory[:,]*");
  Version version = *line ? FIRST : SECOND;
  line = *line ? line : line_like("/proc/self/cgroup", "0::*");
  long long least = 1024 * number_in("/proc/meminfo", "MemAvailable:*");
  bool is_known = false;
  // A container may have its own group at the root, and none of the folders below.
  for (const char *group = format("%s%s", version.root, after(after(line, ':'), ':'));
       strlen(group) >= strlen(version.root); group = folder_of(group)) {
    const char *limit = read_file(format("%s/%s", group, version.limit), NULL);
    const char *statistics = format("%s/memory.stat", group);
    long long used = atoll(read_file(format("%s/%s", group, version.usage), NULL)) -
                     number_in(statistics, version.unused_cache);
    // Only the first version tells of a group that lies above the container's.
    long long outer = number_in(statistics, "hierarchical_memory_limit *");
    is_known |= *limit != 0;
    if (MATCHES(limit, "[0-9]*") && atoll(limit) - used < least) least = atoll(limit) - used;
    if (outer > 0 && outer - used < least) least = outer - used;
  }
  return is_known && least > 0 ? least : 0;
}
