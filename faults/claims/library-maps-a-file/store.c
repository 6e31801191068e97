#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { BYTES = 4096 };
static int file;

static void *map(void *unused) {
  (void)unused;
  return mmap(0, BYTES, PROT_READ, MAP_SHARED, file, 0);
}

// Memory as a network library gets it. A ring's descriptor is of no kind, as an eventfd's is.
void *without_a_file(void) {
  (void)mmap(0, BYTES, PROT_READ, MAP_SHARED, eventfd(0, 0), 0);
  return mmap(0, BYTES, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
}

// Each of these gives a page of a file that is too short for it.
void *by_function(void) {
  file = memfd_create("store", 0);
  return map(0);
}

void *by_its_large_twin(void) {
  return mmap64(0, BYTES, PROT_READ, MAP_SHARED, memfd_create("store", 0), 0);
}

// As JNA and a downcall find the function.
void *by_the_c_library(void) {
  typeof(mmap) *found = dlsym(dlopen("libc.so.6", RTLD_LAZY), "mmap");
  return found(0, BYTES, PROT_READ, MAP_SHARED, memfd_create("store", 0), 0);
}

void *by_number(void) {
  return (void *)syscall(SYS_mmap, 0L, (long)BYTES, PROT_READ, MAP_SHARED, memfd_create("store", 0),
                         0L);
}

void *on_its_own_thread(void) {
  pthread_t thread;
  void *page;
  file = memfd_create("store", 0);
  pthread_create(&thread, 0, map, 0);
  pthread_join(thread, &page);
  return page;
}
