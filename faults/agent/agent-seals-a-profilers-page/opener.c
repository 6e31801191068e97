#define _GNU_SOURCE
#include <jvmti.h>
#include <link.h>
#include <string.h>
#include <sys/mman.h>

enum { PAGE = 4096 };
static char *start, *end;

static int open_sealed(struct dl_phdr_info *library, size_t size, void *unused) {
  (void)size;
  (void)unused;
  for (int i = 0; strstr(library->dlpi_name, "/libjvm.so") && i < library->dlpi_phnum; i++) {
    const ElfW(Phdr) *segment = &library->dlpi_phdr[i];
    if (segment->p_type != PT_GNU_RELRO) continue;
    start = (char *)((library->dlpi_addr + segment->p_vaddr) & -PAGE);
    end = (char *)((library->dlpi_addr + segment->p_vaddr + segment->p_memsz) & -PAGE);
    return mprotect(start, end - start, PROT_READ | PROT_WRITE) == 0;
  }
  return 0;
}

// async-profiler opens the JVM's table of imports as it starts, and writes there again as it stops.
JNIEXPORT jint JNICALL Agent_OnLoad(JavaVM *vm, char *options, void *unused) {
  (void)vm;
  (void)options;
  (void)unused;
  return dl_iterate_phdr(open_sealed, 0) ? JNI_OK : JNI_ERR;
}

JNIEXPORT void JNICALL Agent_OnUnload(JavaVM *vm) {
  (void)vm;
  for (char *page = start; page < end; page += PAGE) __atomic_fetch_add(page, 0, __ATOMIC_SEQ_CST);
}
