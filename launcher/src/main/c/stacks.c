#include "stacks.h"

#include <sys/resource.h>

#include "files.h"

// The JVM refuses less than the first. heap.so has the same upper limit.
enum { LEAST_STACK = 160 << 10, LARGEST_DOUBLED = 256 << 20, STRICT_OVERCOMMIT = '2' };

static bool is_usual(double bytes) { return bytes >= LEAST_STACK && bytes <= LARGEST_DOUBLED; }

static bool is_unlimited(int resource) {
  struct rlimit limit;
  return getrlimit(resource, &limit) == 0 && limit.rlim_cur == RLIM_INFINITY;
}

bool can_double_stacks(const JvmOptions *jvm) {
  return !jvm->sizes_stacks_elsewhere && !jvm->touches_stacks && is_usual(jvm->main_stack) &&
         is_usual(jvm->other_stacks) && is_unlimited(RLIMIT_AS) && is_unlimited(RLIMIT_DATA) &&
         *read_file("/proc/sys/vm/overcommit_memory", NULL) != STRICT_OVERCOMMIT;
}

void double_main_stack(List *command, const JvmOptions *jvm) {
  // The java command reads only the first. For the JVM the second undoes it.
  ADD(command, format("-Xss%llu", 2 * (unsigned long long)jvm->main_stack),
      format("-XX:ThreadStackSize=%llu", ((unsigned long long)jvm->other_stacks + 1023) / 1024));
}

List move_stack_sizes(List *command, List given, const JvmOptions *jvm) {
  List rest = {0};
  size_t moved = 0;
  for (size_t i = 0; i < given.count; i++) {
    bool is_size =
        moved < jvm->stack_words.count && given.items[i] == jvm->stack_words.items[moved];
    ADD(is_size ? command : &rest, given.items[i]);
    moved += is_size;
  }
  return rest;
}
