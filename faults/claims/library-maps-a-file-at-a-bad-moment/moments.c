#define _GNU_SOURCE
#include <jvmti.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

static void *map(void *unused) {
  (void)unused;
  return mmap(0, 4096, PROT_READ, MAP_SHARED, memfd_create("store", 0), 0);
}

// Ends the process if the mapping has to wait for a JVM that has stopped.
static void map_at_exit(void) {
  alarm(9);
  map(0);
}

// The loader holds its lock meanwhile.
__attribute__((constructor)) static void load(void) {
  const char *moment = getenv("MOMENT");
  if (strcmp(moment, "in-a-constructor") == 0) {
    map(0);
  } else if (strcmp(moment, "on-a-constructors-thread") == 0) {
    pthread_t thread;
    pthread_create(&thread, 0, map, 0);
    pthread_join(thread, 0);
  } else if (strcmp(moment, "after-a-fork") == 0) {
    pid_t child = fork();
    if (child == 0) {
      alarm(20);
      _exit(map(0) == MAP_FAILED);
    }
    int status;
    waitpid(child, &status, 0);
    if (status != 0) _exit(3);
  } else if (strcmp(moment, "at-exit") == 0) {
    atexit(map_at_exit);
  }
}

// Ends the process if the mapping has to wait for the collection that it is part of.
static void JNICALL map_in_a_collection(jvmtiEnv *unused) {
  alarm(9);
  map(unused);
  alarm(0);
}

JNIEXPORT jint JNICALL JNI_OnLoad(JavaVM *vm, void *unused) {
  (void)unused;
  jvmtiEnv *tool;
  if (strcmp(getenv("MOMENT"), "in-a-collection") != 0) return JNI_VERSION_1_2;
  if ((*vm)->GetEnv(vm, (void **)&tool, JVMTI_VERSION_1_2)) return JNI_ERR;
  jvmtiCapabilities wanted = {.can_generate_garbage_collection_events = 1};
  jvmtiEventCallbacks callbacks = {.GarbageCollectionStart = map_in_a_collection};
  int error = (*tool)->AddCapabilities(tool, &wanted) ||
              (*tool)->SetEventCallbacks(tool, &callbacks, sizeof callbacks) ||
              (*tool)->SetEventNotificationMode(tool, JVMTI_ENABLE,
                                                JVMTI_EVENT_GARBAGE_COLLECTION_START, 0);
  return error ? JNI_ERR : JNI_VERSION_1_2;
}
