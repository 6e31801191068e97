#define _GNU_SOURCE
#include <dlfcn.h>
#include <jvmti.h>
#include <stdlib.h>

static jlong fixed(void) { return 42; }

// As an agent that fakes the time does.
static void JNICALL bound(jvmtiEnv *tool, JNIEnv *jni, jthread thread, jmethodID method,
                          void *function, void **instead) {
  (void)tool, (void)jni, (void)thread, (void)method;
  if (getenv("FIXED") && function == dlsym(RTLD_DEFAULT, "JVM_CurrentTimeMillis")) {
    *instead = fixed;
  }
}

JNIEXPORT jint JNICALL Agent_OnLoad(JavaVM *vm, char *options, void *unused) {
  (void)options, (void)unused;
  jvmtiEnv *tool;
  (*vm)->GetEnv(vm, (void **)&tool, JVMTI_VERSION_1_2);
  jvmtiCapabilities wanted = {.can_generate_native_method_bind_events = 1};
  jvmtiEventCallbacks callbacks = {.NativeMethodBind = bound};
  (*tool)->AddCapabilities(tool, &wanted);
  (*tool)->SetEventCallbacks(tool, &callbacks, sizeof callbacks);
  return (*tool)->SetEventNotificationMode(tool, JVMTI_ENABLE, JVMTI_EVENT_NATIVE_METHOD_BIND, 0);
}
