// The two ways in which native code can find a static final, and overwrite it.
#include <jni.h>

JNIEXPORT void JNICALL Java_Limits_raiseByName(JNIEnv *env, jclass self, jint most) {
  jclass library = (*env)->FindClass(env, "Library");
  (*env)->SetStaticIntField(env, library, (*env)->GetStaticFieldID(env, library, "MOST", "I"),
                            most);
}

JNIEXPORT void JNICALL Java_Limits_raiseByField(JNIEnv *env, jclass self, jobject field,
                                                jint most) {
  jclass library = (*env)->FindClass(env, "Library");
  (*env)->SetStaticIntField(env, library, (*env)->FromReflectedField(env, field), most);
}
