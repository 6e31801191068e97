#!/bin/sh
# A seeder's service goes on calling a native agent long after that was unloaded. Long is measured in the exiting thread's CPU time.
. "$(dirname "$0")/../../lib/common.sh"
cat >Job.java <<'END'
public class Job {
  static native void count();

  public static void main(String[] a) throws Exception {
    Thread.ofPlatform().daemon().start(() -> {
      while (true) count();
    });
    Thread.sleep(1000);
  }
}
END
cat >meter.c <<'END'
#include <pthread.h>
#include <time.h>
#include <unistd.h>

static clockid_t exiting;
static _Atomic long unloaded_us;

static long worked_us(void) {
  struct timespec time = {0};
  clock_gettime(exiting, &time);
  return time.tv_sec * 1000000 + time.tv_nsec / 1000;
}

int Agent_OnLoad(void *vm, char *options, void *reserved) { return 0; }

void Agent_OnUnload(void *vm) {
  pthread_getcpuclockid(pthread_self(), &exiting);
  unloaded_us = worked_us();
}

// A thread may lose its core within a call that began in time, and then reads the clock late, as
// under plain java. So a late call counts once the thread has gone back to Java and called again.
void Java_Job_count(void *env, void *type) {
  static int was_late;
  if (was_late) _exit(70);
  was_late = unloaded_us && worked_us() - unloaded_us > 400;
}
END
compile classes Job.java
cc -shared -fPIC -pthread -o meter.so meter.c 2>cc.log || broken "$(cat cc.log)"
jvm="$jvm --enable-native-access=ALL-UNNAMED -agentpath:$work/meter.so -cp classes"
echo 'exit 0' >expected
for try in 1 2 3 4 5 6; do
  "$launcher" java --seed -- $jvm Job </dev/null >got 2>got.err
  echo "exit $?" >>got
  compare "no call comes 0.4 ms after the agent's end, try $try"
done
finish
