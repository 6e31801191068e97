#include <jvmti.h>
#include <string.h>

JNIEXPORT void JNICALL Java_Rate_set(JNIEnv *jni, jclass rate, jobject handle) {
  (void)rate;
  JavaVM *vm;
  jvmtiEnv *tools;
  jint count;
  jfieldID *fields;
  jclass type = (*jni)->GetObjectClass(jni, handle);
  (*jni)->GetJavaVM(jni, &vm);
  (*vm)->GetEnv(vm, (void **)&tools, JVMTI_VERSION_1_2);
  (*tools)->GetClassFields(tools, type, &count, &fields);
  for (int i = 0; i < count; i++) {
    char *name;
    (*tools)->GetFieldName(tools, type, fields[i], &name, 0, 0);
    if (!strcmp(name, "argI0")) (*jni)->SetIntField(jni, handle, fields[i], 9);
  }
}
