package fleetwarm.hotspot.instance;

import fleetwarm.hotspot.jdk.Description.Make;
import jdk.internal.misc.VM;

/**
 * The JDK's classes that our threads need and that a JVM may not have started by itself. They start
 * before main, for two reasons. One whose initializer meets a full heap is broken for good, for the
 * service too. And one that our thread loads runs other agents' transformers there, which may then
 * deadlock with main, or meet a class that they need themselves, which the VM fails for good.
 *
 * <p>Some are needed only after a lost race or an error. {@code
 * faults/agent-threads-start-jdk-classes} and {@code faults/lost-race-starts-a-jdk-class} name
 * those that are missing. None may read a setting: see {@code LateSettingsIT}.
 *
 * <p>An agent that is attached later never sees these being loaded, so do without a class rather
 * than add it. {@code faults/agent/agent-brings-jdk-classes-and-names} keeps the list short.
 */
final class JdkClasses {
  private static final String[] NAMES = {
    "java.io.ByteArrayInputStream",
    "java.io.DataInputStream",
    "java.io.DataOutputStream",
    "java.io.FileNotFoundException",
    "java.io.FileSystem$CurrentWorkingDirectoryHolder",
    "java.lang.Byte$ByteCache",
    "java.lang.Character$CharacterCache",
    "java.lang.CharacterData00",
    "java.lang.ClassNotFoundException",
    "java.lang.ExceptionInInitializerError",
    "java.lang.Integer$IntegerCache",
    "java.lang.Long$LongCache",
    "java.lang.Short$ShortCache",
    "java.lang.StackTraceElement$HashedModules",
    "java.lang.StringBuffer",
    "java.lang.StringUTF16",
    "java.lang.reflect.Modifier",
    "java.nio.BufferMismatch",
    "java.nio.ByteBufferAsCharBufferB",
    "java.nio.ByteBufferAsLongBufferL",
    "java.nio.CharBuffer",
    "java.nio.HeapCharBuffer",
    "java.nio.charset.CharsetDecoder",
    "java.nio.charset.CoderResult",
    "java.util.BitSet",
    "java.util.HashMap$TreeNode",
    "java.util.ImmutableCollections$SubList",
    "java.util.LinkedHashSet",
    "java.util.Locale",
    "java.util.Random",
    "java.util.TreeMap",
    "java.util.TreeSet",
    "java.util.concurrent.ConcurrentHashMap$TreeBin",
    "java.util.concurrent.TimeUnit",
    "java.util.concurrent.locks.AbstractQueuedSynchronizer$Node",
    "java.util.concurrent.locks.LockSupport",
    "java.util.zip.CRC32",
    "java.util.zip.Checksum$1",
    "java.util.zip.Inflater",
    "java.util.zip.Inflater$InflaterZStreamRef",
    "jdk.internal.event.ThreadSleepEvent",
    "jdk.internal.math.DoubleToDecimal",
    "jdk.internal.math.FloatToDecimal",
    "jdk.internal.math.MathUtils",
    "jdk.internal.util.ByteArray",
    "jdk.internal.util.HexDigits",
    "jdk.internal.util.random.RandomSupport",
    "sun.nio.cs.ISO_8859_1$Decoder",
    "sun.nio.cs.StreamDecoder",
    "sun.nio.cs.UTF_8$Decoder"
  };

  /** These need only be loaded, also with no other agent in sight: one may be attached later. */
  private static final String LOADED =
      """
      java.io.BufferedReader
      java.io.ByteArrayOutputStream
      java.io.EOFException
      java.io.FileInputStream$1
      java.io.FileOutputStream$1
      java.io.InputStreamReader
      java.io.InterruptedIOException
      java.io.PrintWriter
      java.io.RandomAccessFile$1
      java.io.Reader
      java.io.StringWriter
      java.io.UTFDataFormatException
      java.lang.AssertionError
      java.lang.ClassValue
      java.lang.IllegalStateException
      java.lang.InstantiationException
      java.lang.InterruptedException
      java.lang.MatchException
      java.lang.NoSuchFieldError
      java.lang.NoSuchMethodError
      java.lang.NumberFormatException
      java.lang.Readable
      java.lang.ScopedValue
      java.lang.StringIndexOutOfBoundsException
      java.lang.ThreadLocal
      java.lang.Throwable$WrappedPrintWriter
      java.lang.UnsupportedOperationException
      java.lang.classfile.constantpool.InterfaceMethodRefEntry
      java.lang.foreign.MemorySegment
      java.lang.reflect.InvocationTargetException
      java.lang.reflect.Proxy
      java.net.ConnectException
      java.net.SocketException
      java.net.SocketTimeoutException
      java.net.UnknownHostException
      java.nio.BufferUnderflowException
      java.nio.charset.CharacterCodingException
      java.nio.file.FileAlreadyExistsException
      java.nio.file.FileSystemException
      java.util.AbstractMap$SimpleImmutableEntry
      java.util.ArrayList$SubList
      java.util.ArrayList$SubList$1
      java.util.Arrays$ArrayItr
      java.util.Arrays$ArrayList
      java.util.Collections$EmptyIterator
      java.util.Collections$UnmodifiableCollection$1
      java.util.Collections$UnmodifiableRandomAccessList
      java.util.ConcurrentModificationException
      java.util.DualPivotQuicksort
      java.util.DualPivotQuicksort$PartitionOperation
      java.util.DualPivotQuicksort$SortOperation
      java.util.HashMap$ValueIterator
      java.util.HashMap$Values
      java.util.ImmutableCollections$Set12$1
      java.util.ImmutableCollections$SetN$SetNIterator
      java.util.LinkedHashMap
      java.util.LinkedHashMap$LinkedEntryIterator
      java.util.LinkedHashMap$LinkedEntrySet
      java.util.LinkedHashMap$LinkedHashIterator
      java.util.LinkedHashMap$LinkedKeyIterator
      java.util.LinkedHashMap$LinkedKeySet
      java.util.LinkedHashMap$LinkedValueIterator
      java.util.LinkedHashMap$LinkedValues
      java.util.NoSuchElementException
      java.util.StringTokenizer
      java.util.TreeMap$Entry
      java.util.TreeMap$EntryIterator
      java.util.TreeMap$EntrySet
      java.util.TreeMap$KeyIterator
      java.util.TreeMap$KeySet
      java.util.TreeMap$PrivateEntryIterator
      java.util.concurrent.ConcurrentHashMap$CounterCell
      java.util.concurrent.ConcurrentHashMap$ForwardingNode
      java.util.concurrent.ConcurrentHashMap$KeyIterator
      java.util.concurrent.ConcurrentHashMap$TableStack
      java.util.concurrent.ConcurrentHashMap$TreeNode
      java.util.concurrent.CopyOnWriteArrayList$COWIterator
      java.util.concurrent.locks.AbstractQueuedSynchronizer$ExclusiveNode
      java.util.function.LongSupplier
      java.util.zip.DataFormatException
      java.util.zip.ZipException
      jdk.internal.foreign.MemorySessionImpl
      jdk.internal.misc.ScopedMemoryAccess$ScopedAccessError
      jdk.internal.ref.Cleaner
      jdk.internal.ref.CleanerImpl$PhantomCleanableRef
      """;

  /** What those need of {@code java.lang.invoke}. No lambda may need the first. */
  private static final String FOR_HANDLES =
      """
      java.lang.invoke.VarHandleGuards
      java.lang.invoke.MethodHandle$1
      java.lang.invoke.VarForm
      java.lang.invoke.VarHandle$AccessDescriptor
      java.lang.invoke.VarHandleByteArrayAsChars$ArrayHandle
      java.lang.invoke.VarHandleByteArrayAsDoubles$ArrayHandle
      java.lang.invoke.VarHandleByteArrayAsFloats$ArrayHandle
      java.lang.invoke.VarHandleByteArrayAsInts$ArrayHandle
      java.lang.invoke.VarHandleByteArrayAsLongs$ArrayHandle
      java.lang.invoke.VarHandleByteArrayAsShorts$ArrayHandle
      java.lang.invoke.VarHandleInts$FieldInstanceReadWrite
      java.lang.invoke.VarHandleReferences$FieldInstanceReadWrite
      java.lang.invoke.VarHandles
      """;

  private JdkClasses() {}

  /**
   * Before later agents start: a transformer that uses a lambda may need the class that it sees.
   * And before the JDK uses a lambda to open a package to us, so that an earlier agent's
   * transformer starts the classes for lambdas while none of them is being loaded.
   */
  static void loadForHandles() {
    loadAll(FOR_HANDLES);
  }

  static void start() {
    for (String name : NAMES) {
      load(name, true);
    }
    loadAll(LOADED + Make.MORE_CLASSES);
    // Whoever loses a race in a ConcurrentHashMap needs it. With this property it starts Security.
    load(
        "java.util.concurrent.ThreadLocalRandom",
        !Boolean.parseBoolean(VM.getSavedProperty("java.util.secureRandomSeed")));
  }

  private static void loadAll(String lines) {
    for (String name : lines.split("\n", 0)) {
      load(name, false);
    }
  }

  private static void load(String name, boolean initialize) {
    try {
      Class.forName(name, initialize, null);
    } catch (ClassNotFoundException e) {
      // Another build of the JDK does without it, and so do we.
    }
  }
}
