#include <jni.h>

static jfieldID argument;

JNIEXPORT void Java_Rate_find(JNIEnv *env, jclass type, jobject handle, jobject field) {
  argument = field ? (*env)->FromReflectedField(env, field)
                   : (*env)->GetFieldID(env, (*env)->GetObjectClass(env, handle), "argI0", "I");
}

JNIEXPORT void Java_Rate_set(JNIEnv *env, jclass type, jobject handle, jint value) {
  (*env)->SetIntField(env, handle, argument, value);
}
