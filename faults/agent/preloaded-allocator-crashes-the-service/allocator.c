// Stands in for jemalloc, tcmalloc or mimalloc: a whole malloc family whose blocks are not glibc's.
#include <errno.h>
#include <stdint.h>
#include <string.h>

void *__libc_memalign(size_t, size_t);
void __libc_free(void *);

typedef struct {
  void *start;
  size_t size, unused[2];
} Head;

void *memalign(size_t step, size_t size) {
  if (step < sizeof(Head)) step = sizeof(Head);
  char *start = size > SIZE_MAX / 2 ? NULL : __libc_memalign(step, step + size);
  if (!start) return NULL;
  ((Head *)(start + step))[-1] = (Head){.start = start, .size = size};
  return start + step;
}

void *malloc(size_t size) { return memalign(0, size); }
void *valloc(size_t size) { return memalign(4096, size); }
void *aligned_alloc(size_t step, size_t size) { return memalign(step, size); }
int posix_memalign(void **to, size_t step, size_t size) {
  return (*to = memalign(step, size)) ? 0 : ENOMEM;
}
size_t malloc_usable_size(void *block) { return block ? ((Head *)block)[-1].size : 0; }

void free(void *block) {
  if (block) __libc_free(((Head *)block)[-1].start);
}

void *calloc(size_t count, size_t each) {
  size_t size;
  void *block = __builtin_mul_overflow(count, each, &size) ? NULL : malloc(size);
  return block ? memset(block, 0, size) : NULL;
}

void *realloc(void *old, size_t size) {
  size_t had = malloc_usable_size(old);
  void *block = malloc(size);
  if (block && old) {
    memcpy(block, old, had < size ? had : size);
    free(old);
  }
  return block;
}
