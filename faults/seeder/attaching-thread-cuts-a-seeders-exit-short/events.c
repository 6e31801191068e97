// A library whose threads attach to the JVM for each callback, as JNA's callbacks do.
#include <jni.h>
#include <pthread.h>
#include <unistd.h>

static JavaVM *vm;
static jclass job;
static jmethodID callback;
static int detaches, pause_us;

static void *deliver(void *unused) {
  for (JNIEnv *env; (*vm)->AttachCurrentThreadAsDaemon(vm, (void **)&env, NULL) == 0;) {
    (*env)->CallStaticVoidMethod(env, job, callback);
    if (detaches) {
      (*vm)->DetachCurrentThread(vm);
    }
    usleep(pause_us);
  }
  return NULL;
}

JNIEXPORT void JNICALL Java_Job_listen(JNIEnv *env, jclass type, jint threads, jint us,
                                       jboolean each) {
  (*env)->GetJavaVM(env, &vm);
  job = (*env)->NewGlobalRef(env, type);
  callback = (*env)->GetStaticMethodID(env, type, "onEvent", "()V");
  detaches = each;
  pause_us = us;
  for (pthread_t thread; threads > 0; threads--) {
    pthread_create(&thread, NULL, deliver, NULL);
  }
}
