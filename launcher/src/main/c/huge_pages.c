#include "huge_pages.h"

#include "files.h"
#include "memory.h"

// The host must have so much beside the heap, its collector's tables, which take a 16th of it, and
// the direct buffers. A Spring Boot service uses about two thirds of that.
enum { BESIDE_HEAP = 384 << 20, HEAP_FOR_EACH_BYTE_OF_TABLES = 16 };

// The word that is in brackets.
static const char *kernels_choice(const char *setting) {
  const char *path = format("/sys/kernel/mm/transparent_hugepage/%s", setting);
  return before(after(read_file(path, NULL), '['), ']');
}

// With ZGC the flag is about shared memory, and the JVM warns on standard output if that has none.
// Shenandoah runs as plain java.
bool may_ask_for_huge_pages(const JvmOptions *jvm) {
  return !jvm->chooses_pages && !jvm->has_pauseless_gc &&
         equal(kernels_choice("enabled"), "madvise");
}

// The JVM's own rule may give less.
static double largest_heap(const JvmOptions *jvm, double memory) {
  if (jvm->heap > 0) return jvm->heap;
  double share = memory * jvm->heap_percent / 100;
  return share > jvm->first_heap ? share : jvm->first_heap;
}

// Huge pages make those parts of the heap resident that a service never touches. So all that the
// JVM may take has to fit, and by default its direct buffers may take as much as its heap.
static double largest_need(const JvmOptions *jvm, double heap) {
  double buffers = jvm->direct_buffers > 0 ? jvm->direct_buffers : heap;
  return heap + heap / HEAP_FOR_EACH_BYTE_OF_TABLES + buffers + BESIDE_HEAP;
}

const char *risk_of_huge_pages(const JvmOptions *jvm) {
  double heap = largest_heap(jvm, machines_memory());
  if (jvm->has_parallel_gc) {
    return "the parallel collector would round the sizes of its spaces to them";
  } else if (jvm->sizes_code_heaps) {
    return "the JVM would round the given sizes of its code heaps to them";
  } else if (has_memory_limit()) {
    return "they can make all of the heap resident, and so take the service past its memory limit";
  } else if (largest_need(jvm, heap) > machines_memory()) {
    return "they take more memory, and the host has little beside the heap and direct buffers";
  } else if (!MATCHES(kernels_choice("defrag"), "defer", "never") && free_in_huge_pages() < heap) {
    return "this host has too few of them free, so threads would wait while it makes more";
  }
  return NULL;
}
