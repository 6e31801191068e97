package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Hook;
import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.UnsupportedJvm;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Notes each class that a loader defines with a location, which may be unloaded before anybody can
 * look at it. No Java code runs on the service's thread, and nothing is kept alive.
 */
public final class Definitions {
  /** The name is "" if the loader has given none. The sum is the {@link ClassSum} of its bytes. */
  public record Definition(String name, String url, long sum) {}

  private static final int NAME_ARGUMENT = 0;
  private static final int BYTES_ARGUMENT = 2;
  private static final int LENGTH_ARGUMENT = 3;
  private static final int URL_ARGUMENT = 5;

  /** Bounds the memory in a JVM where nobody takes them. */
  private static final int MOST_NOTES = 50_000;

  // The list's head, whose zeros include an unlocked pthread_mutex_t.
  private static final int LAST = 0;
  private static final int COUNT = 8;
  private static final int HAS_ALL = 16;
  private static final int IS_STOPPED = 24;
  private static final int MUTEX = 32;
  private static final long HEAD = Raw.allocate(MUTEX + 64);

  // A note.
  private static final int BEFORE = 0;
  private static final int NAME = 8;
  private static final int URL = 16;
  private static final int SUM = 24;
  private static final int NOTE_BYTES = 32;

  private static final long LOCK = Native.function("pthread_mutex_lock");
  private static final long UNLOCK = Native.function("pthread_mutex_unlock");
  private static final long FREE = Native.function("free");
  private static final long LENGTH = Native.function("strlen");

  private Definitions() {}

  /** Call it once, before the service's main method. */
  public static void start() {
    try {
      long define = Detours.callee(Hook.CLASS_DEFINITION);
      new Detours().redirect(Hook.CLASS_DEFINITION, before(define, note()));
      Raw.UNSAFE.putLong(HEAD + HAS_ALL, 1);
    } catch (UnsupportedJvm builtAnotherWay) {
      // The seeder makes do with the classes that stay loaded.
    }
  }

  /** Frees the notes and takes no more, in a JVM that will never seed. */
  public static void stop() {
    Raw.UNSAFE.putLongVolatile(null, HEAD + IS_STOPPED, 1);
    for (long note = take().first; note != 0; ) {
      long next = Raw.word(note + BEFORE);
      for (long block : new long[] {Raw.word(note + NAME), Raw.word(note + URL), note}) {
        Native.call(FREE, block, 0, 0);
      }
      note = next;
    }
  }

  /** Tells whether none has gone without a note. */
  public static boolean areAllNoted() {
    return Raw.UNSAFE.getLongVolatile(null, HEAD + HAS_ALL) != 0;
  }

  /** Takes the notes that there are now. One thread may do so. */
  public static Batch take() {
    Native.call(LOCK, HEAD + MUTEX, 0, 0);
    long last = Raw.word(HEAD + LAST);
    Raw.UNSAFE.putLong(HEAD + LAST, 0);
    Raw.UNSAFE.putLong(HEAD + COUNT, 0);
    Native.call(UNLOCK, HEAD + MUTEX, 0, 0);
    return new Batch(last);
  }

  /** Notes in their order, each of which is freed as it is read. */
  public static final class Batch {
    private long first;

    private Batch(long last) {
      for (long note = last; note != 0; ) {
        long before = Raw.word(note + BEFORE);
        Raw.UNSAFE.putLong(note + BEFORE, first);
        first = note;
        note = before;
      }
    }

    public @Nullable Definition next() {
      long note = first;
      if (note == 0) {
        return null;
      }
      first = Raw.word(note + BEFORE);
      String name = takeText(Raw.word(note + NAME)).replace('/', '.');
      String url = takeText(Raw.word(note + URL));
      long sum = Raw.word(note + SUM);
      Native.call(FREE, note, 0, 0);
      return new Definition(name, url, sum);
    }
  }

  /** JNI's texts are in the UTF-8 of {@code DataInput}. */
  private static String takeText(long address) {
    int length = address == 0 ? 0 : (int) Math.min(Native.call(LENGTH, address, 0, 0), 0xFFFF);
    ByteBuffer bytes = ByteBuffer.allocate(2 + length).putShort((short) length);
    bytes.put(Raw.bytes(address, length));
    Native.call(FREE, address, 0, 0);
    try {
      return new DataInputStream(new ByteArrayInputStream(bytes.array())).readUTF();
    } catch (IOException e) {
      throw new IllegalStateException("JNI has given a malformed text", e);
    }
  }

  private static long note() {
    Procedure p = new Procedure();
    Label done = p.label();
    Label lost = p.label();
    Label unnamed = p.label();
    Word head = Word.of(HEAD);
    long copy = Native.function("strdup");
    p.jumpIfZero(p.argument(URL_ARGUMENT), done);
    p.jumpUnlessZero(p.load(head, IS_STOPPED), lost);
    p.jumpIf(p.load(head, COUNT), Test.NOT_BELOW, Word.of(MOST_NOTES), lost);
    Word note = p.call(Native.function("calloc"), Word.ONE, Word.of(NOTE_BYTES));
    p.jumpIfZero(note, lost);
    p.store(note, URL, p.call(copy, p.argument(URL_ARGUMENT)));
    Word length = p.low(p.argument(LENGTH_ARGUMENT), Integer.BYTES);
    p.store(note, SUM, p.call(ClassSum.FUNCTION, p.argument(BYTES_ARGUMENT), length));
    p.jumpIfZero(p.argument(NAME_ARGUMENT), unnamed);
    p.store(note, NAME, p.call(copy, p.argument(NAME_ARGUMENT)));
    p.mark(unnamed);
    p.call(LOCK, Word.of(HEAD + MUTEX));
    p.store(note, BEFORE, p.load(head, LAST));
    p.store(head, LAST, note);
    p.store(head, COUNT, p.add(p.load(head, COUNT), 1));
    p.call(UNLOCK, Word.of(HEAD + MUTEX));
    p.jump(done);
    p.mark(lost);
    p.store(head, HAS_ALL, Word.ZERO);
    p.mark(done);
    p.give(Word.ZERO);
    return p.finish();
  }

  /** Code that calls {@code first} with a function's arguments, and then goes on in that. */
  private static long before(long function, long first) {
    HexFormat hex = HexFormat.of();
    ByteBuffer code = ByteBuffer.allocate(64).order(ByteOrder.LITTLE_ENDIAN);
    code.put(hex.parseHex("575652514150415150")); // push rdi, rsi, rdx, rcx, r8, r9, rax
    code.put(hex.parseHex("48b8")).putLong(first).put(hex.parseHex("ffd0")); // mov rax; call rax
    code.put(hex.parseHex("5841594158595a5e5f")); // pop them
    code.put(hex.parseHex("48b8")).putLong(function).put(hex.parseHex("ffe0")); // mov rax; jmp rax
    return Native.place(code.array());
  }
}
