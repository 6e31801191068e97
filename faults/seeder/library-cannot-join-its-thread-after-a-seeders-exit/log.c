// Its thread calls Java once the file "due" exists. Its destructor ends that thread, and flushes.
#include <jni.h>
#include <pthread.h>
#include <stdatomic.h>
#include <unistd.h>

static JavaVM *vm;
static jclass recorder;
static pthread_t thread;
static atomic_char stops;

static void *report(void *unused) {
  JNIEnv *env;
  while (!stops && access("due", F_OK)) usleep(1000);
  if (!stops && (*vm)->AttachCurrentThreadAsDaemon(vm, (void **)&env, NULL) == JNI_OK) {
    jmethodID method = (*env)->GetStaticMethodID(env, recorder, "onReport", "()V");
    (*env)->CallStaticVoidMethod(env, recorder, method);
    (*vm)->DetachCurrentThread(vm);
  }
  return unused;
}

void Java_Recorder_start(JNIEnv *env, jclass type) {
  (*env)->GetJavaVM(env, &vm);
  recorder = (*env)->NewGlobalRef(env, type);
  pthread_create(&thread, NULL, report, NULL);
}

__attribute__((destructor)) static void end(void) {
  stops = 1;
  pthread_join(thread, NULL);
  write(STDOUT_FILENO, "flushed\n", 8);
}
