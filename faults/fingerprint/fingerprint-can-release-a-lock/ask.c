#define _GNU_SOURCE
#include <fcntl.h>
#include <jni.h>

JNIEXPORT jint JNICALL Java_Locker_open(JNIEnv *env, jclass self, jstring path) {
  return open((*env)->GetStringUTFChars(env, path, NULL), O_RDONLY);
}

JNIEXPORT jboolean JNICALL Java_Locker_isLocked(JNIEnv *env, jclass self, jint descriptor) {
  struct flock lock = {.l_type = F_WRLCK};
  fcntl(descriptor, F_OFD_GETLK, &lock);
  return lock.l_type != F_UNLCK;
}
