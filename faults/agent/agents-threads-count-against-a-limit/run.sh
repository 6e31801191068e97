#!/bin/sh
# A service that comes within five threads of its limit on threads fails, because the agent's count too.
. "$(dirname "$0")/../../lib/common.sh"
cat >Pool.java <<'END'
public class Pool {
  public static void main(String[] a) throws Exception {
    Thread.sleep(2000);
    var done = new java.util.concurrent.Semaphore(0);
    try {
      for (int i = 0; i < Integer.parseInt(a[0]); i++) new Thread(done::acquireUninterruptibly).start();
      System.out.println("served");
    } finally {
      done.release(100);
    }
  }
}
END
compile classes Pool.java
installed=${launcher%/*}
if [ -f "$installed/pom.xml" ]; then installed=$installed/target/fleetwarm; fi
cp -R "$installed" fleetwarm
chmod -R a+rX .
# The limit counts all threads of a user, so this one has no others.
user=$((1000000 + $$))
install -o $user -m 600 key own.key
# With these, the JVM's own number of threads is fixed.
pool='-XX:+UseSerialGC -XX:ActiveProcessorCount=2 -XX:-UseDynamicNumberOfCompilerThreads -XX:-UsePerfData -Xmx64m -Xlog:disable -cp classes Pool'

# limited THREADS COMMAND...
limited() {
  most=$1
  shift
  timeout 60 prlimit --nproc="$most" setpriv --reuid $user --regid $user --clear-groups "$@" </dev/null 2>errors
  echo "exit $?"
}

least=8
until limited $least "$bin/java" $pool 0 | grep -q served; do
  [ $((least += 1)) -lt 30 ] || broken "plain java does not start: $(cat errors)"
done

# try SPARE NEEDED: the limit leaves plain java so many threads, and the service starts so many.
try() {
  limited $((least + $1)) "$bin/java" $pool "$2" >expected
  grep -q served expected || broken "plain java failed: $(cat errors)"
  limited $((least + $1)) fleetwarm/fleetwarm java --key-file own.key -- $pool "$2" >got
  compare "$1 spare threads for a service that needs $2"
}
try 40 8
[ "$wrong" = 0 ] || broken "the control failed: $(cat report errors)"
try 8 8
try 0 0
finish
