#!/bin/sh
# A seeder that has ended while a thread waited for a file lock gets that lock, and keeps it while it saves.
# shellcheck disable=SC2086
. "$(dirname "$0")/../../lib/common.sh"
cat >Standby.java <<'END'
import static java.nio.file.StandardOpenOption.*;
import java.nio.channels.*;
import java.nio.file.*;
public class Standby {
  static FileLock own;

  static int mix(int x) { return (x * 31 + 7) ^ (x >>> 3); }

  public static void main(String[] a) throws Exception {
    FileChannel wanted = FileChannel.open(Path.of("wanted"), CREATE, WRITE);
    own = FileChannel.open(Path.of("own"), CREATE, WRITE).lock();
    new Thread(() -> { try { wanted.lock(); } catch (Exception e) { throw new Error(e); } }).start();
    System.out.println("ready");
    System.in.read();
    for (int i = 0; i < 3_000_000; i++) mix(i);
    System.exit(0);
  }
}
END
cat >leader.py <<'END'
import fcntl, os, signal, subprocess, sys, time
wanted = open("wanted", "w")
fcntl.lockf(wanted, fcntl.LOCK_EX)
standby = subprocess.Popen(sys.argv[2:], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
assert standby.stdout.readline() == "ready\n"

def takes(file):
    try:
        fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        return True
    except OSError:
        return False

def is_awaited():
    return any("->" in line and f":{os.stat('wanted').st_ino} " in line for line in open("/proc/locks"))

while not is_awaited() and standby.poll() is None:
    time.sleep(0.05)
os.kill(int(sys.argv[1]), signal.SIGSTOP)
standby.stdin.close()
while not takes(open("own", "w")):  # Until the service has ended.
    time.sleep(0.02)
fcntl.lockf(wanted, fcntl.LOCK_UN)
time.sleep(0.2)
print("the lock is free" if takes(wanted) else "the service that has ended has the lock")
os.kill(int(sys.argv[1]), signal.SIGCONT)
print(f"exit {standby.wait()}")
END
fail() {
  end_children CONT "$node"
  broken "$(cat "$1")"
}
compile classes Standby.java
timeout 120 python3 leader.py "$node" "$bin/java" $jvm -cp classes Standby >expected 2>expected.err || fail expected.err
timeout 200 python3 leader.py "$node" "$launcher" java --seed -- $jvm -cp classes Standby >got 2>got.err || fail got.err
compare "the leader lets go after the standby's end"
finish
