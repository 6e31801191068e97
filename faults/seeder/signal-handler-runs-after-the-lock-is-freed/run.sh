#!/bin/sh
# A signal runs a handler of a seeder that has ended, which then writes although a successor has its file lock.
# shellcheck disable=SC2086
. "$(dirname "$0")/../../lib/common.sh"
cat >Store.java <<'END'
import static java.nio.file.StandardOpenOption.*;
import java.nio.channels.*;
import java.nio.file.*;
import sun.misc.Signal;
public class Store {
  static FileLock lock;

  static int mix(int x) { return (x * 31 + 7) ^ (x >>> 3); }

  static void save(Signal asked) {
    try { Files.writeString(Path.of("state"), "the old process's"); } catch (Exception e) { throw new Error(e); }
  }

  public static void main(String[] a) throws Exception {
    lock = FileChannel.open(Path.of("lock"), CREATE, WRITE).lock();
    Signal.handle(new Signal("HUP"), Store::save);
    Signal.handle(new Signal("TERM"), Store::save);
    save(null);
    System.out.println("ready");
    System.in.read();
    for (int i = 0; i < 3_000_000; i++) mix(i);
    System.exit(0);
  }
}
END
cat >successor.py <<'END'
import fcntl, os, pathlib, signal, subprocess, sys
node, state = int(sys.argv[1]), pathlib.Path("state")
seeder = subprocess.Popen(sys.argv[2:], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
assert seeder.stdout.readline() == "ready\n"
os.kill(node, signal.SIGSTOP)
try:
    seeder.stdin.close()
    lock = open("lock", "w")
    fcntl.lockf(lock, fcntl.LOCK_EX)
    state.write_text("the successor's")
    seeder.send_signal(signal.SIGHUP)
    seeder.send_signal(signal.SIGTERM)
    print(f"exit {seeder.wait()}, and the state is {state.read_text()}")
finally:
    os.kill(node, signal.SIGCONT)
END
compile classes Store.java
python3 successor.py "$node" "$bin/java" $jvm -cp classes Store >expected 2>expected.err || broken "$(cat expected.err)"
python3 successor.py "$node" "$launcher" java --seed -- $jvm -cp classes Store >got 2>got.err || broken "$(cat got.err)"
compare "the signals come once the successor has written"
finish
