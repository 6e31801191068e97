package fleetwarm.hotspot.instance;

/**
 * The JDK's classes that our threads need and that a JVM may not have started by itself. They start
 * before main, for two reasons. One whose initializer meets a full heap is broken for good, for the
 * service too. And no transformer sees a class that one of our threads loads.
 *
 * <p>To find them, run an instance and a seeder with {@code -Xlog:class+init}, which names threads.
 * None may read a setting: see {@code LateSettingsIT}.
 */
final class JdkClasses {
  private static final String[] NAMES = {
    "com.sun.crypto.provider.AESConstants",
    "com.sun.crypto.provider.AESCrypt",
    "java.io.ByteArrayInputStream",
    "java.io.DataInputStream",
    "java.io.DataOutputStream",
    "java.io.FileNotFoundException",
    "java.io.FileSystem$CurrentWorkingDirectoryHolder",
    "java.lang.Byte$ByteCache",
    "java.lang.Character$CharacterCache",
    "java.lang.Integer$IntegerCache",
    "java.lang.Long$LongCache",
    "java.lang.Short$ShortCache",
    "java.lang.StringUTF16",
    "java.lang.reflect.Modifier",
    "java.nio.ByteBufferAsLongBufferL",
    "java.util.LinkedHashSet",
    "java.util.Random",
    "java.util.TreeMap",
    "java.util.TreeSet",
    "java.util.concurrent.ConcurrentLinkedQueue",
    "java.util.concurrent.CountDownLatch",
    "java.util.concurrent.FutureTask",
    "java.util.concurrent.LinkedBlockingQueue",
    "java.util.concurrent.atomic.AtomicBoolean",
    "java.util.concurrent.locks.AbstractQueuedSynchronizer$Node",
    "java.util.concurrent.locks.LockSupport",
    "java.util.zip.Inflater",
    "java.util.zip.Inflater$InflaterZStreamRef",
    "jdk.internal.math.DoubleToDecimal",
    "jdk.internal.math.MathUtils",
    "jdk.internal.util.ByteArray",
    "jdk.internal.util.HexDigits",
    "jdk.internal.util.random.RandomSupport"
  };

  private JdkClasses() {}

  static void start() {
    for (String name : NAMES) {
      try {
        Class.forName(name, true, null);
      } catch (ClassNotFoundException e) {
        // Another build of the JDK does without it, and so do we.
      }
    }
  }
}
