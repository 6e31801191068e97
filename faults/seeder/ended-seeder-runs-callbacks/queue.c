// Once the file "due" exists, it delivers five messages. Like JNA, it attaches its thread for each.
#include <jni.h>
#include <pthread.h>
#include <unistd.h>

static JavaVM *vm;
static jclass consumer;

static void *deliver(void *unused) {
  while (access("due", F_OK)) usleep(1000);
  for (int i = 0; i < 5; i++) {
    JNIEnv *env;
    if ((*vm)->AttachCurrentThreadAsDaemon(vm, (void **)&env, NULL) != JNI_OK) break;
    jmethodID method = (*env)->GetStaticMethodID(env, consumer, "onMessage", "()V");
    (*env)->CallStaticVoidMethod(env, consumer, method);
    (*vm)->DetachCurrentThread(vm);
    usleep(30000);
  }
  return unused;
}

void Java_Consumer_subscribe(JNIEnv *env, jclass type) {
  pthread_t thread;
  (*env)->GetJavaVM(env, &vm);
  consumer = (*env)->NewGlobalRef(env, type);
  pthread_create(&thread, NULL, deliver, NULL);
}
