#define _GNU_SOURCE
#include <dlfcn.h>
#include <jni.h>
#include <pthread.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { BYTES = 4096 };
static typeof(mmap) *found;

__attribute__((constructor)) static void find(void) {
  found = dlsym(dlopen("libc.so.6", RTLD_LAZY), "mmap");
}

// What usual libraries do. Its code and its constants have the bytes of "syscall" by chance.
JNIEXPORT jint JNICALL Java_Codec_work(void) {
  munmap(mmap(0, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), BYTES);
  return 0x50F + (syscall(SYS_gettid) < 0 ? "\x0F\x05"[getpid() & 1] : 0);
}

static void *map(void *unused) {
  (void)unused;
  return mmap(0, BYTES, PROT_READ, MAP_SHARED, memfd_create("store", 0), 0);
}

static void *by_generated_code(void) {
  // mov r10, rcx; mov eax, 9; syscall; ret.
  unsigned char code[] = {0x49, 0x89, 0xCA, 0xB8, 9, 0, 0, 0, 0x0F, 0, 0xC3};
  code[9] = 5;
  void *page = mmap(0, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  mprotect(memcpy(page, code, sizeof code), BYTES, PROT_READ | PROT_EXEC);
  return ((typeof(mmap) *)page)(0, BYTES, PROT_READ, MAP_SHARED, memfd_create("store", 0), 0);
}

// Gives a page of a file that is too short for it.
JNIEXPORT jobject JNICALL Java_Codec_map(JNIEnv *jni, jclass codec, jstring how) {
  const char *way = (*jni)->GetStringUTFChars(jni, how, 0);
  long file = memfd_create("store", 0);
  void *page;
  if (!strcmp(way, "by-its-function")) {
    page = map(0);
  } else if (!strcmp(way, "by-its-number")) {
    page = (void *)syscall(SYS_mmap, 0L, (long)BYTES, PROT_READ, MAP_SHARED, file, 0L);
  } else if (!strcmp(way, "by-an-address-that-was-looked-up")) {
    page = found(0, BYTES, PROT_READ, MAP_SHARED, file, 0);
  } else if (!strcmp(way, "on-its-own-thread")) {
    pthread_t thread;
    pthread_create(&thread, 0, map, 0);
    pthread_join(thread, &page);
  } else if (!strcmp(way, "by-generated-code")) {
    page = by_generated_code();
  } else {
    void *other = dlopen("./other.so", RTLD_LAZY);
    jobject (*pages)(JNIEnv *, jclass) = dlsym(other, "Java_Pages_byItsOwnInstruction");
    return pages(jni, codec);
  }
  return (*jni)->NewDirectByteBuffer(jni, page, BYTES);
}
