#!/bin/sh
# A seeder that has ended frees a file lock while one of its threads is still in a write to another file.
. "$(dirname "$0")/../../lib/common.sh"
cat >Writer.java <<'END'
import static java.nio.file.StandardOpenOption.*;
import java.nio.ByteBuffer;
import java.nio.channels.*;
import java.nio.file.*;
public class Writer {
  static FileLock lock;

  static int mix(int x) { return (x * 31 + 7) ^ (x >>> 3); }

  public static void main(String[] a) throws Exception {
    lock = FileChannel.open(Path.of("lock"), CREATE, WRITE).lock();
    for (int i = 0; i < 3_000_000; i++) mix(i);
    FileChannel data = FileChannel.open(Path.of("written"), CREATE, WRITE);
    ByteBuffer[] parts = new ByteBuffer[100];
    ByteBuffer bytes = ByteBuffer.allocateDirect(4 << 20);
    for (int i = 0; i < parts.length; i++) parts[i] = bytes.duplicate();
    System.out.println("ready");
    System.in.read();
    new Thread(() -> { try { data.write(parts); } catch (Exception e) { throw new Error(e); } }).start();
    while (Files.size(Path.of("written")) == 0) Thread.onSpinWait();
    System.exit(0);
  }
}
END
cat >successor.py <<'END'
import fcntl, os, subprocess, sys
seeder = subprocess.Popen(sys.argv[1:], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
assert seeder.stdout.readline() == "ready\n"
seeder.stdin.close()
with open("lock", "w") as lock:
    fcntl.lockf(lock, fcntl.LOCK_EX)
    size = os.path.getsize("written")
print(f"exit {seeder.wait()}, and {os.path.getsize('written') - size} bytes came after the lock")
END
compile classes Writer.java
echo 'exit 0, and 0 bytes came after the lock' >expected
python3 successor.py "$launcher" java --seed -- $jvm -cp classes Writer >got 2>got.err || broken "$(cat got got.err)"
compare "the service exits amid a write of 400 MB"
finish
