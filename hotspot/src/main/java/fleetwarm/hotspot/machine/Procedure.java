package fleetwarm.hotspot.machine;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Assembles a small C function for x86-64, for what Java cannot do: run on the VM's own threads, or
 * with no safepoint between two steps. Every value is a 64-bit {@link Word} in the stack frame.
 */
public final class Procedure {
  private static final int RAX = 0;
  private static final int RCX = 1;
  private static final int RDX = 2;
  private static final int[] ARGUMENTS = {7, 6, RDX, RCX, 8, 9};
  private static final int WIDE = 0x48;
  private static final int JAVAS_MXCSR = 0x1F80;

  /** A constant, or a place in the frame. */
  public static final class Word {
    public static final Word ZERO = of(0);
    public static final Word ONE = of(1);

    private final boolean constant;
    private final long value;

    private Word(boolean constant, long value) {
      this.constant = constant;
      this.value = value;
    }

    public static Word of(long constant) {
      return new Word(true, constant);
    }
  }

  /** A place in the code. */
  public static final class Label {
    private int at = -1;
    private final List<Integer> uses = new ArrayList<>();
  }

  /** Comparisons of unsigned words, by their x86 codes. */
  public static final class Test {
    public static final int BELOW = 2;
    public static final int NOT_BELOW = 3;
    public static final int EQUAL = 4;
    public static final int UNEQUAL = 5;

    private Test() {}
  }

  private final List<Label> labels = new ArrayList<>();
  private final Word[] arguments = new Word[ARGUMENTS.length];
  private final int frameSizeAt;
  private byte[] code = new byte[512];
  private int size;
  private int frame;

  public Procedure() {
    emit(0x55, 1); // push rbp
    emit(0xE58948, 3); // mov rbp, rsp
    emit(0xEC8148, 3); // sub rsp, ...
    frameSizeAt = size;
    emit(0, 4);
    for (int i = 0; i < arguments.length; i++) {
      arguments[i] = result(ARGUMENTS[i]);
    }
  }

  /** It can be {@link #set}. */
  public Word argument(int index) {
    return index < arguments.length
        ? arguments[index]
        : new Word(false, 16 + (long) Long.BYTES * (index - arguments.length));
  }

  /** A copy that can be {@link #set}. */
  public Word variable(Word initial) {
    fetch(RAX, initial);
    return result(RAX);
  }

  public void set(Word variable, Word value) {
    fetch(RAX, value);
    inFrame(0x89, RAX, variable.value);
  }

  /** The address of so many bytes in the frame. */
  public Word buffer(int bytes) {
    frame = (frame + bytes + 15) & ~15;
    inFrame(0x8D, RAX, -frame);
    return result(RAX);
  }

  public Word load(Word base, long offset) {
    return load(base, offset, Long.BYTES);
  }

  /** Reads a field that {@link VmTables} knows. */
  public Word load(Word base, String field) {
    return load(base, field, Long.BYTES);
  }

  public Word load(Word base, String field, int bytes) {
    return load(base, VmTables.offset(field), bytes);
  }

  /** Reads one of the JVM's statics, by its symbol. */
  public Word valueOf(String variable) {
    return load(Word.of(Libjvm.symbol(variable)), 0);
  }

  /** Reads 1, 2, 4 or 8 bytes, without a sign. */
  public Word load(Word base, long offset, int bytes) {
    fetch(RAX, base);
    emit(bytes == 1 ? 0xB60F : bytes == 2 ? 0xB70F : bytes == 4 ? 0x8B40 : 0x8B48, 2);
    atRax(RAX, offset);
    return result(RAX);
  }

  public void store(Word base, long offset, Word value) {
    store(base, offset, value, Long.BYTES);
  }

  public void store(Word base, long offset, Word value, int bytes) {
    fetch(RAX, base);
    fetch(RCX, value);
    emit(bytes == 1 ? 0x8840 : bytes == 2 ? 0x8966 : bytes == 4 ? 0x8940 : 0x8948, 2);
    atRax(RCX, offset);
  }

  /** Atomically replaces four bytes if they are as expected. Gives what they were. */
  public Word exchange(Word base, long offset, Word expected, Word value) {
    fetch(RDX, base);
    fetch(RAX, expected);
    fetch(RCX, value);
    emit(0x8AB10FF0L, 4); // lock cmpxchg [rdx + ...], ecx
    emit(offset, 4);
    return low(result(RAX), 4);
  }

  /** Atomically sets or clears bits of four bytes. */
  public void setBits(Word base, long offset, int bits, boolean on) {
    fetch(RAX, base);
    emit(0x81F0, 2); // lock or, lock and
    atRax(on ? 1 : 4, offset);
    emit(on ? bits : ~bits, 4);
  }

  /** The same for one byte, which lies in one line of the cache wherever it is. */
  public void setBitsOfByte(Word address, int bits, boolean on) {
    fetch(RAX, address);
    emit(0x80F0, 2);
    atRax(on ? 1 : 4, 0);
    emit(on ? bits : ~bits, 1);
  }

  /** Atomically adds to four bytes. */
  public void increase(Word base, long offset, int amount) {
    fetch(RAX, base);
    emit(0x81F0, 2); // lock add
    atRax(0, offset);
    emit(amount, 4);
  }

  public void fence() {
    emit(0x00240483F0L, 5); // lock add [rsp], 0
  }

  /** Has this thread compute as Java does: it rounds to nearest, and keeps subnormal numbers. */
  public void resetFloatingPointMode() {
    Word mode = buffer(Integer.BYTES);
    store(mode, 0, Word.of(JAVAS_MXCSR), Integer.BYTES);
    fetch(RAX, mode);
    emit(0x10AE0F, 3); // ldmxcsr [rax]
  }

  public Word add(Word one, Word other) {
    return combine(0x01, one, other);
  }

  public Word add(Word one, long constant) {
    return add(one, Word.of(constant));
  }

  public Word subtract(Word one, Word other) {
    return combine(0x29, one, other);
  }

  public Word multiply(Word one, Word other) {
    fetch(RAX, one);
    fetch(RCX, other);
    emit(0xC1AF0F48L, 4); // imul rax, rcx
    return result(RAX);
  }

  public Word or(Word one, Word other) {
    return combine(0x09, one, other);
  }

  public Word and(Word one, long mask) {
    return combine(0x21, one, Word.of(mask));
  }

  /** Of two unsigned words. */
  public Word lesser(Word one, Word other) {
    Label done = label();
    Word lesser = variable(one);
    jumpIf(one, Test.BELOW, other, done);
    set(lesser, other);
    mark(done);
    return lesser;
  }

  /** The low bytes, which are all that counts of a C function's {@code bool} or {@code int}. */
  public Word low(Word value, int bytes) {
    return and(value, (1L << (Byte.SIZE * bytes)) - 1);
  }

  /** An {@code int} as a word. */
  public Word withSign(Word value) {
    fetch(RAX, value);
    emit(0x9848, 2); // cdqe
    return result(RAX);
  }

  /** Shifts left, or right by a negative number of bits. */
  public Word shift(Word value, int bits) {
    fetch(RAX, value);
    emit(bits < 0 ? 0xE8C148 : 0xE0C148, 3);
    emit(Math.abs(bits), 1);
    return result(RAX);
  }

  /** The address of this procedure's first instruction. */
  public Word start() {
    emit(0x058D48, 3); // lea rax, [rip + ...]
    emit(-(size + Integer.BYTES), 4);
    return result(RAX);
  }

  /** Calls one of the JVM's functions, by its symbol. */
  public Word call(String function, Word... values) {
    return call(Libjvm.symbol(function), values);
  }

  public Word call(long function, Word... values) {
    return call(Word.of(function), values);
  }

  public Word call(Word function, Word... values) {
    // An even number, so that the stack stays aligned.
    int pushed = (Math.max(values.length - ARGUMENTS.length, 0) + 1) & ~1;
    for (int i = ARGUMENTS.length + pushed - 1; i >= ARGUMENTS.length; i--) {
      fetch(RAX, i < values.length ? values[i] : Word.ZERO);
      emit(0x50, 1); // push rax
    }
    for (int i = 0; i < Math.min(values.length, ARGUMENTS.length); i++) {
      fetch(ARGUMENTS[i], values[i]);
    }
    fetch(11, function);
    emit(0xD3FF41C031L, 5); // xor eax, eax; call r11
    if (pushed > 0) {
      emit(0xC48148, 3); // add rsp, ...
      emit((long) Long.BYTES * pushed, 4);
    }
    return result(RAX);
  }

  /** Makes a system call with no library. A failure gives the negated {@code errno}. */
  public Word syscall(int number, Word... values) {
    for (int i = 0; i < values.length; i++) {
      fetch(ARGUMENTS[i] == RCX ? 10 : ARGUMENTS[i], values[i]);
    }
    fetch(RAX, Word.of(number));
    emit(0x050F, 2);
    return result(RAX);
  }

  public void give(Word value) {
    fetch(RAX, value);
    emit(0xC3C9, 2); // leave; ret
  }

  /** Ends this procedure by going on in a function, with all its arguments as they are now. */
  public void passTo(long function) {
    passTo(Word.of(function));
  }

  public void passTo(Word function) {
    for (int i = 0; i < arguments.length; i++) {
      fetch(ARGUMENTS[i], arguments[i]);
    }
    fetch(11, function);
    emit(0xE3FF41C9L, 4); // leave; jmp r11
  }

  public Label label() {
    Label label = new Label();
    labels.add(label);
    return label;
  }

  public void mark(Label label) {
    label.at = size;
  }

  public Label here() {
    Label label = label();
    mark(label);
    return label;
  }

  public void jump(Label target) {
    emit(0xE9, 1);
    refer(target);
  }

  /** The test is one of {@link Test}. */
  public void jumpIf(Word one, int test, Word other, Label target) {
    fetch(RAX, one);
    fetch(RCX, other);
    emit(0xC83948, 3); // cmp rax, rcx
    emit(0x800F | test << 8, 2);
    refer(target);
  }

  public void jumpIfZero(Word value, Label target) {
    jumpIf(value, Test.EQUAL, Word.ZERO, target);
  }

  public void jumpUnlessZero(Word value, Label target) {
    jumpIf(value, Test.UNEQUAL, Word.ZERO, target);
  }

  /** Jumps unless a C++ object is of the class that has this table of functions. */
  public void jumpUnlessKind(Word object, String table, Label target) {
    jumpIf(load(object, 0), Test.UNEQUAL, Word.of(Libjvm.kind(table)), target);
  }

  /** Returns the address at which it can be called from now on. */
  public long finish() {
    return Native.place(bytes());
  }

  /** Its machine code, which runs at any address. */
  public byte[] bytes() {
    Raw.UNSAFE.putInt(code, Raw.BYTES + frameSizeAt, (frame + 15) & ~15);
    for (Label label : labels) {
      for (int use : label.uses) {
        if (label.at < 0) {
          throw new IllegalStateException("a label was never marked");
        }
        Raw.UNSAFE.putInt(code, Raw.BYTES + use, label.at - use - Integer.BYTES);
      }
    }
    return Arrays.copyOf(code, size);
  }

  private Word combine(int opcode, Word one, Word other) {
    fetch(RAX, one);
    fetch(RCX, other);
    emit(0xC80000 | opcode << 8 | WIDE, 3);
    return result(RAX);
  }

  private void fetch(int register, Word word) {
    if (word.constant) {
      emit((0xB8 | (register & 7)) << 8 | WIDE | register >> 3, 2);
      emit(word.value, Long.BYTES);
    } else {
      inFrame(0x8B, register, word.value);
    }
  }

  private Word result(int register) {
    frame += Long.BYTES;
    inFrame(0x89, register, -frame);
    return new Word(false, -frame);
  }

  private void inFrame(int opcode, int register, long offset) {
    int instruction =
        (0x85 | (register & 7) << 3) << 16 | opcode << 8 | WIDE | (register >> 3) << 2;
    emit(offset << 24 | instruction, 7);
  }

  private void atRax(int register, long offset) {
    emit(offset << 8 | 0x80 | register << 3, 5);
  }

  private void refer(Label target) {
    target.uses.add(size);
    emit(0, 4);
  }

  /** Appends the low bytes of a number, the lowest first. */
  private void emit(long bytes, int count) {
    if (size + Long.BYTES > code.length) {
      code = Arrays.copyOf(code, 2 * code.length);
    }
    Raw.UNSAFE.putLong(code, Raw.BYTES + size, bytes);
    size += count;
  }
}
