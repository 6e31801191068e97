#define _GNU_SOURCE
#include <dlfcn.h>
#include <sys/types.h>

typedef void *mapper(void *, size_t, int, int, int, off_t);

static mapper *next;

// Two functions, as tcmalloc has. They go on in the one that the C library had at the start.
void *mmap64(void *at, size_t bytes, int access, int flags, int file, off_t offset) {
  if (!next) next = (mapper *)dlsym(RTLD_NEXT, "mmap");
  return next(at, bytes, access, flags, file, offset);
}

void *mmap(void *at, size_t bytes, int access, int flags, int file, off_t offset) {
  if (!next) next = (mapper *)dlsym(RTLD_NEXT, "mmap");
  return next(at, bytes, access, flags, file, offset);
}
