// An agent that reports on each thread when it ends, as tracers with a buffer for each thread do.
#include <jvmti.h>
#include <stdio.h>
#include <string.h>

static void JNICALL ended(jvmtiEnv *ti, JNIEnv *env, jthread thread) {
  jvmtiThreadInfo info;
  if ((*ti)->GetThreadInfo(ti, thread, &info) == 0 && strcmp(info.name, "main") == 0) {
    puts("the agent's report on main");
  }
}

static void JNICALL died(jvmtiEnv *ti, JNIEnv *env) { puts("the agent's last line"); }

JNIEXPORT jint JNICALL Agent_OnLoad(JavaVM *vm, char *options, void *reserved) {
  jvmtiEnv *ti;
  jvmtiEventCallbacks callbacks = {.ThreadEnd = ended, .VMDeath = died};
  return (*vm)->GetEnv(vm, (void **)&ti, JVMTI_VERSION_1_2) ||
         (*ti)->SetEventCallbacks(ti, &callbacks, sizeof callbacks) ||
         (*ti)->SetEventNotificationMode(ti, JVMTI_ENABLE, JVMTI_EVENT_THREAD_END, NULL) ||
         (*ti)->SetEventNotificationMode(ti, JVMTI_ENABLE, JVMTI_EVENT_VM_DEATH, NULL);
}
