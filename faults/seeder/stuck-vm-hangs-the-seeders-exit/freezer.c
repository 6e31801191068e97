// An agent that says when the JVM dismisses it. A thread that gets SIGRTMIN never runs again.
#include <jvmti.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static void freeze(int signal) {
  for (;;) pause();
}

JNIEXPORT jint JNICALL Agent_OnLoad(JavaVM *java, char *options, void *reserved) {
  signal(SIGRTMIN, freeze);
  return 0;
}

JNIEXPORT void JNICALL Agent_OnUnload(JavaVM *java) { dprintf(1, "dismissed\n"); }
