#include <jni.h>

// A park may end at any time.
static void park(void) {}

// As a profiler of locks does, each time that it starts or stops.
JNIEXPORT void JNICALL Java_Main_profile(JNIEnv *jni, jclass main) {
  (void)main;
  JNINativeMethod method = {"park", "(ZJ)V", park};
  (*jni)->RegisterNatives(jni, (*jni)->FindClass(jni, "jdk/internal/misc/Unsafe"), &method, 1);
}
