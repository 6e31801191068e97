#include <jvmti.h>

JNIEXPORT void JNICALL Java_Poke_poke(JNIEnv *env, jclass self, jobject thread, jint how,
                                      jobject thrown) {
  static jvmtiEnv *ti;
  JavaVM *vm;
  (*env)->GetJavaVM(env, &vm);
  if (!ti) (*vm)->GetEnv(vm, (void **)&ti, JVMTI_VERSION_1_2);
  (*ti)->AddCapabilities(ti, &(jvmtiCapabilities){.can_signal_thread = 1});
  if (how == 't') (*ti)->StopThread(ti, thread, thrown);
}
