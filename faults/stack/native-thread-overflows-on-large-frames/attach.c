// Runs a Java method on a thread of its own, with a stack of 1 MB.
#include <jni.h>
#include <pthread.h>

static JavaVM *vm;

static void *attach(void *holder) {
  JNIEnv *env;
  (*vm)->AttachCurrentThread(vm, (void **)&env, NULL);
  (*env)->CallStaticVoidMethod(env, holder, (*env)->GetStaticMethodID(env, holder, "back", "()V"));
  (*vm)->DetachCurrentThread(vm);
  return NULL;
}

JNIEXPORT void JNICALL Java_Callback_onNativeThread(JNIEnv *env, jclass self) {
  pthread_t thread;
  pthread_attr_t size;
  (*env)->GetJavaVM(env, &vm);
  pthread_attr_init(&size);
  pthread_attr_setstacksize(&size, 1 << 20);
  pthread_create(&thread, &size, attach, (*env)->NewGlobalRef(env, self));
  pthread_join(thread, NULL);
}
