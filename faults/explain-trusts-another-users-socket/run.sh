#!/bin/sh
# Another user who makes /tmp/.fleetwarm-PID first answers "explain --pid" in the service's place.
# It needs root, to act as a second user.
. "$(dirname "$0")/../common.sh"
[ "$(id -u)" = 0 ] || broken "this needs root"
echo 'public class Idle { public static void main(String[] a) throws Exception { Thread.sleep(40_000); } }' >Idle.java
cat >Other.java <<'END'
import java.net.*;
import java.nio.ByteBuffer;
import java.nio.channels.*;
import java.nio.file.*;

/** Holds the folder, and listens in it once the service has tried to. */
public class Other {
  public static void main(String[] a) throws Exception {
    Path folder = Files.createDirectory(Path.of(a[0]));
    Files.createFile(folder.resolve("keep"));
    Thread.sleep(8_000);
    ServerSocketChannel server = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
    server.bind(UnixDomainSocketAddress.of(folder.resolve("explain")));
    try (SocketChannel asker = server.accept()) {
      asker.read(ByteBuffer.allocate(99));
      asker.write(ByteBuffer.wrap("forged by another user\n".getBytes()));
    }
  }
}
END
compile classes Idle.java Other.java
chmod a+x . && chmod -R a+rX classes

# ask alone|planted: starts a service, and leaves the answer of explain in "answer".
ask() {
  rm -f go && mkfifo go
  (read -r _ <go && exec "$launcher" java -- $jvm -cp classes Idle) >/dev/null 2>&1 &
  service=$! other=''
  folder=/tmp/.fleetwarm-$service
  if [ "$1" = planted ]; then
    setpriv --reuid 65534 --regid 65534 --clear-groups "$bin/java" $jvm -XX:-UsePerfData -cp classes Other "$folder" >other.log 2>&1 &
    other=$!
    sleep 2
    [ -d "$folder" ] || {
      kill $service
      broken "$(cat other.log)"
    }
  fi
  echo >go
  sleep 9
  "$launcher" explain --pid $service >answer 2>&1
  kill $service $other 2>/dev/null
  wait $service $other 2>/dev/null
  rm -rf "$folder"
}

ask alone
! grep -q 'cannot ask' answer || broken "the control failed: $(cat answer)"
echo "control:  $(head -1 answer)"
ask planted
echo "expected: the service's answer, or a refusal"
echo "got:      $(head -1 answer)"
! grep -q forged answer
