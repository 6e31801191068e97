package fleetwarm.hotspot.fingerprint;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.UnsupportedJvm;
import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The thread that reads the service's files. POSIX locks belong to a table of descriptors, and this
 * thread has one of its own, so what it closes releases none of the service's. It runs no Java
 * code, since the JVM would use its descriptors there.
 */
public final class LockSafeReader {
  private static final int OPEN = 2;
  private static final int CLOSE = 3;
  private static final int FSTAT = 5;
  private static final int PREAD = 17;
  private static final int PRCTL = 157;
  private static final int UNSHARE = 272;
  private static final int CLOSE_RANGE = 436;
  private static final int SET_NAME = 15;
  private static final int THE_TABLE = 0x400;
  private static final int SPARE_SLOTS = 8_192;
  private static final int IN_AN_OWN_TABLE = 2;
  private static final long LAST_DESCRIPTOR = 0xFFFFFFFFL;
  private static final int BLOCK = 0;
  private static final int SIGNAL_SET_BYTES = 128;

  // What the two threads share.
  private static final int ASKED = 0;
  private static final int ANSWERED = 32;
  private static final int PATH = 64;
  private static final int FROM = 72;
  private static final int INTO = 80;
  private static final int COUNT = 88;
  private static final int RESULT = 96;
  private static final int ERROR = 104;
  private static final int THREAD = 112;
  private static final int STAT = 120;

  // In place of a count.
  private static final long FAILED = -1;
  private static final long UNOPENED = -2;

  /** As global as the locks are. */
  private static @Nullable LockSafeReader only;

  private final long mailbox = Raw.allocate(STAT + Inode.STAT_BYTES);
  private final long post = Native.function("sem_post");
  private final long wait = Native.function("sem_wait");
  private final boolean works;

  private LockSafeReader() {
    long prepare = Native.function("sem_init");
    Native.call(prepare, mailbox + ASKED, 0, 0);
    Native.call(prepare, mailbox + ANSWERED, 0, 0);
    long create = Native.function("pthread_create");
    works =
        (int) Native.call(create, mailbox + THREAD, 0, life(countSlots()), 0, 0, 0) == 0
            && answer() == 0;
  }

  /** Why no file of the service's may be read here, or null. It starts the thread. */
  public static @Nullable UnsupportedJvm obstacle() {
    return get().works
        ? null
        : new UnsupportedJvm(
            "machine",
            "the kernel refuses a thread with a table of descriptors of its own, so reading the"
                + " service's code could release its file locks",
            "Use Linux 5.9 or later, and allow close_range or unshare and one more thread");
  }

  static synchronized LockSafeReader get() {
    if (only == null) {
      only = new LockSafeReader();
    }
    return only;
  }

  /** Reads up to so many bytes, if the path still leads to that file. Returns how many. */
  synchronized long read(File file, Inode inode, long from, long into, long count)
      throws IOException {
    if (!works) {
      throw new IOException("no thread can read " + file + " and keep its locks");
    }
    long path = Inode.allocate(file);
    Raw.UNSAFE.putLong(mailbox + PATH, path);
    Raw.UNSAFE.putLong(mailbox + FROM, from);
    Raw.UNSAFE.putLong(mailbox + INTO, into);
    Raw.UNSAFE.putLong(mailbox + COUNT, count);
    Native.call(post, mailbox + ASKED, 0, 0);
    long result = answer();
    Raw.UNSAFE.freeMemory(path);
    if (result == UNOPENED) {
      throw new FileNotFoundException(
          "opening " + file + " fails with error " + Raw.word(mailbox + ERROR));
    } else if (result == FAILED) {
      throw new IOException("reading " + file + " fails with error " + Raw.word(mailbox + ERROR));
    } else if (new Inode(mailbox + STAT).number != inode.number && !inode.isStill(file)) {
      throw new FileNotFoundException(file + " was replaced as it was read");
    }
    return result;
  }

  private long answer() {
    for (boolean isInterrupted = true; isInterrupted; ) {
      isInterrupted = (int) Native.call(wait, mailbox + ANSWERED, 0, 0) != 0;
    }
    return Raw.word(mailbox + RESULT);
  }

  /** Its first answer tells whether it has its table. */
  private long life(long slots) {
    Procedure p = new Procedure();
    long kernel = Native.function("syscall");
    Word shared = Word.of(mailbox);
    Word signals = p.buffer(SIGNAL_SET_BYTES);
    Label refused = p.label();
    Label done = p.label();
    p.call(Native.function("sigfillset"), signals);
    p.call(Native.function("pthread_sigmask"), Word.of(BLOCK), signals, Word.ZERO);
    p.call(kernel, Word.of(PRCTL), Word.of(SET_NAME), Word.of(Raw.allocate("fleetwarm-files")));
    Word table = takeOwnTable(p, kernel, slots);
    p.store(shared, RESULT, table);
    p.call(post, Word.of(mailbox + ANSWERED));
    p.jumpUnlessZero(table, refused);

    Label next = p.here();
    p.jumpUnlessZero(p.low(p.call(wait, Word.of(mailbox + ASKED)), Integer.BYTES), next);
    p.store(shared, RESULT, Word.of(UNOPENED));
    Word file = p.call(kernel, Word.of(OPEN), p.load(shared, PATH), Word.ZERO);
    p.jumpIf(file, Test.EQUAL, Word.of(FAILED), done);
    p.call(kernel, Word.of(FSTAT), file, Word.of(mailbox + STAT));
    Word into = p.load(shared, INTO);
    Word count =
        p.call(kernel, Word.of(PREAD), file, into, p.load(shared, COUNT), p.load(shared, FROM));
    p.store(shared, RESULT, count);
    p.call(kernel, Word.of(CLOSE), file);
    p.mark(done);
    p.store(shared, ERROR, p.load(p.call(Native.function("__errno_location")), 0, Integer.BYTES));
    p.call(post, Word.of(mailbox + ANSWERED));
    p.jump(next);

    p.mark(refused);
    p.give(Word.ZERO);
    return p.finish();
  }

  /**
   * Gives 0 if the thread has an empty table of its own. An older systemd kills for {@code
   * close_range}, and allows {@code unshare}. A container's filter only refuses that.
   */
  private static Word takeOwnTable(Procedure p, long kernel, long slots) {
    Label refused = p.label();
    Label done = p.label();
    Word result = p.variable(p.call(kernel, Word.of(UNSHARE), Word.of(THE_TABLE)));
    p.jumpUnlessZero(result, refused);
    Word copy = p.variable(Word.ZERO);
    Label next = p.here();
    p.call(kernel, Word.of(CLOSE), copy);
    p.set(copy, p.add(copy, 1));
    p.jumpIf(copy, Test.BELOW, Word.of(slots), next);
    p.jump(done);
    p.mark(refused);
    p.set(
        result,
        p.call(
            kernel,
            Word.of(CLOSE_RANGE),
            Word.ZERO,
            Word.of(LAST_DESCRIPTOR),
            Word.of(IN_AN_OWN_TABLE)));
    p.mark(done);
    return result;
  }

  /** More than the service's highest descriptor, even if it opens many meanwhile. */
  private static long countSlots() {
    long highest = 0;
    String[] open = new File("/proc/self/fd").list();
    for (String descriptor : open == null ? new String[0] : open) {
      highest = Math.max(highest, Integer.parseInt(descriptor));
    }
    return highest + SPARE_SLOTS;
  }
}
