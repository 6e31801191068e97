#define _GNU_SOURCE
#include <jni.h>
#include <sys/mman.h>
#include <sys/syscall.h>

enum { BYTES = 4096 };

// Each gives a page of a file that is too short for it.
JNIEXPORT jobject JNICALL Java_Pages_byItsOwnInstruction(JNIEnv *jni, jclass pages) {
  (void)pages;
  long file = memfd_create("store", 0), result = SYS_mmap;
  __asm__ volatile("mov %1, %%r10; mov %2, %%r8; xor %%r9d, %%r9d; syscall"
                   : "+a"(result)
                   : "i"(MAP_SHARED), "r"(file), "D"(0L), "S"((long)BYTES), "d"((long)PROT_READ)
                   : "rcx", "r8", "r9", "r10", "r11", "memory");
  return (*jni)->NewDirectByteBuffer(jni, (void *)result, BYTES);
}

static void *early;

__attribute__((constructor)) static void map_early(void) {
  early = mmap(0, BYTES, PROT_READ, MAP_SHARED, memfd_create("store", 0), 0);
}

static jobject as_it_was_loaded(JNIEnv *jni, jclass pages) {
  (void)pages;
  return (*jni)->NewDirectByteBuffer(jni, early, BYTES);
}

JNIEXPORT jint JNICALL JNI_OnLoad(JavaVM *vm, void *unused) {
  (void)unused;
  JNIEnv *jni;
  (*vm)->GetEnv(vm, (void **)&jni, JNI_VERSION_1_8);
  JNINativeMethod method = {"asItWasLoaded", "()Ljava/nio/ByteBuffer;", as_it_was_loaded};
#ifdef REGISTERS
  (*jni)->RegisterNatives(jni, (*jni)->FindClass(jni, "Pages"), &method, 1);
#endif
  return JNI_VERSION_1_8;
}
