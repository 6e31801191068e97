#include <jni.h>

static jlong fixed(JNIEnv *jni, jclass system) {
  (void)jni;
  (void)system;
  return 42;
}

// As a library that fakes the time does.
JNIEXPORT jint JNICALL JNI_OnLoad(JavaVM *vm, void *unused) {
  (void)unused;
  JNIEnv *jni;
  (*vm)->GetEnv(vm, (void **)&jni, JNI_VERSION_1_8);
  JNINativeMethod method = {"currentTimeMillis", "()J", fixed};
  (*jni)->RegisterNatives(jni, (*jni)->FindClass(jni, "java/lang/System"), &method, 1);
  return JNI_VERSION_1_8;
}
