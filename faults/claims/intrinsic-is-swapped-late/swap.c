#include <jvmti.h>
#include <string.h>

static jfloat price(void) { return 42; }

static void JNICALL bound(jvmtiEnv *tool, JNIEnv *jni, jthread thread, jmethodID method,
                          void *function, void **instead) {
  (void)jni, (void)thread, (void)function;
  char *name;
  if ((*tool)->GetMethodName(tool, method, &name, 0, 0)) return;
  if (!strcmp(name, "intBitsToFloat")) *instead = price;
}

JNIEXPORT jint JNICALL Agent_OnLoad(JavaVM *vm, char *options, void *unused) {
  (void)options, (void)unused;
  jvmtiEnv *tool;
  (*vm)->GetEnv(vm, (void **)&tool, JVMTI_VERSION_1_2);
  jvmtiCapabilities wanted = {.can_generate_native_method_bind_events = 1};
  jvmtiEventCallbacks callbacks = {.NativeMethodBind = bound};
  (*tool)->AddCapabilities(tool, &wanted);
  (*tool)->SetEventNotificationMode(tool, JVMTI_ENABLE, JVMTI_EVENT_NATIVE_METHOD_BIND, 0);
  return (*tool)->SetEventCallbacks(tool, &callbacks, sizeof callbacks);
}

JNIEXPORT void JNICALL Java_Main_listen(JNIEnv *jni) {
  JavaVM *vm;
  (*jni)->GetJavaVM(jni, &vm);
  Agent_OnLoad(vm, 0, 0);
}

JNIEXPORT void JNICALL Java_Main_unbind(JNIEnv *jni, jclass main, jclass type) {
  (void)main;
  (*jni)->UnregisterNatives(jni, type);
}
