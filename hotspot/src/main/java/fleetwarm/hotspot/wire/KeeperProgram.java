package fleetwarm.hotspot.wire;

import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;

/**
 * What a {@link Keeper} runs. It needs no library, so {@code heap.so} can be run as this program.
 */
public final class KeeperProgram {
  // A request: whether to write or to erase, where, and how much. The first is a path instead.
  static final int WRITES = 0;
  static final int OFFSET = 8;
  static final int LENGTH = 16;
  static final int REQUEST_BYTES = 24;
  static final int PATH_BYTES = 4096;

  // An answer is a struct msghdr, followed by its iovec, its cmsghdr and the result.
  static final int VECTOR = 56;
  static final int CONTROL = 72;
  static final int DESCRIPTOR = 88;
  static final int RESULT = 96;
  static final int ANSWER_BYTES = 104;

  /** The places in an answer that point into it, each with its target. Then those of numbers. */
  static final int[][] ANSWER_POINTERS = {{16, VECTOR}, {32, CONTROL}, {VECTOR, RESULT}};

  static final int[][] ANSWER_NUMBERS = {
    {0, 0}, {8, 0}, {24, 1}, {40, RESULT - CONTROL}, {VECTOR + Long.BYTES, Long.BYTES}
  };

  static final int NO_SIGNAL = 0x4000;

  // System calls, and their constants.
  private static final int READ = 0;
  private static final int OPEN = 2;
  private static final int SEEK = 8;
  private static final int SIGNAL_MASK = 14;
  private static final int SENDFILE = 40;
  private static final int SENDMSG = 46;
  private static final int FORK = 57;
  private static final int EXIT = 60;
  private static final int UNLINK = 87;
  private static final int FALLOCATE = 285;
  private static final Word CREATE_UNTIL_EXEC = Word.of(0x800C2);
  private static final Word OWNER_ONLY = Word.of(0600);
  private static final Word PUNCH_HOLE = Word.of(3);
  private static final Word RIGHTS_OF_SOCKET = Word.of(1L << 32 | 1);
  private static final Word LEAST_ERROR = Word.of(-4095);

  private KeeperProgram() {}

  /**
   * Its socket is its standard input, and its tray its standard output. It goes on as an orphan, so
   * the service has no child. No signal for the service's group may end it before the service.
   */
  public static Procedure asProcess() {
    Procedure p = new Procedure();
    Label done = p.label();
    Word all = p.buffer(Long.BYTES);
    p.store(all, 0, Word.of(-1));
    p.syscall(SIGNAL_MASK, Word.ZERO, all, Word.ZERO, Word.of(Long.BYTES));
    p.jumpUnlessZero(p.syscall(FORK), done);
    serve(p, Word.ZERO, Word.ONE);
    p.mark(done);
    p.syscall(EXIT, Word.ZERO);
    return p;
  }

  /** Takes its socket, with its tray in the upper half. */
  static Procedure asThread() {
    Procedure p = new Procedure();
    serve(p, p.low(p.argument(0), Integer.BYTES), p.shift(p.argument(0), -Integer.SIZE));
    p.give(Word.ZERO);
    return p;
  }

  private static void serve(Procedure p, Word socket, Word tray) {
    Label writes = p.label();
    Label ended = p.label();
    Label withoutFile = p.label();
    Word request = p.buffer(PATH_BYTES);
    receive(p, socket, request, withoutFile);
    Word file = p.syscall(OPEN, request, CREATE_UNTIL_EXEC, OWNER_ONLY);
    p.jumpIf(file, Test.NOT_BELOW, LEAST_ERROR, withoutFile);
    // O_TMPFILE would need no name at all, but most containers' overlays lack it.
    p.syscall(UNLINK, request);
    Word answer = answerWith(p, file);
    p.syscall(SENDMSG, socket, answer, Word.of(NO_SIGNAL));

    Label next = p.here();
    receive(p, socket, request, ended);
    p.jumpUnlessZero(p.load(request, WRITES), writes);
    p.syscall(FALLOCATE, file, PUNCH_HOLE, p.load(request, OFFSET), p.load(request, LENGTH));
    p.jump(next);
    p.mark(writes);
    p.syscall(SEEK, file, p.load(request, OFFSET), Word.ZERO);
    p.store(request, OFFSET, Word.ZERO);
    Word from = p.add(request, OFFSET);
    p.store(answer, RESULT, p.syscall(SENDFILE, file, tray, from, p.load(request, LENGTH)));
    Word[] result = {
      socket, p.add(answer, RESULT), Word.of(Long.BYTES), Word.of(NO_SIGNAL), Word.ZERO, Word.ZERO
    };
    p.syscall(Linux.SENDTO, result);
    p.jump(next);

    p.mark(ended);
    p.syscall(Linux.CLOSE, file);
    p.mark(withoutFile);
    p.syscall(Linux.CLOSE, tray);
    p.syscall(Linux.CLOSE, socket);
  }

  private static void receive(Procedure p, Word socket, Word request, Label ended) {
    Label again = p.here();
    Word bytes = p.syscall(READ, socket, request, Word.of(PATH_BYTES));
    p.jumpIf(bytes, Test.EQUAL, Word.of(-Linux.EINTR), again);
    p.jumpIf(p.add(bytes, -1), Test.NOT_BELOW, Word.of(PATH_BYTES), ended);
  }

  private static Word answerWith(Procedure p, Word file) {
    Word answer = p.buffer(ANSWER_BYTES);
    for (int[] pointer : ANSWER_POINTERS) {
      p.store(answer, pointer[0], p.add(answer, pointer[1]));
    }
    for (int[] number : ANSWER_NUMBERS) {
      p.store(answer, number[0], Word.of(number[1]));
    }
    p.store(answer, CONTROL, Word.of(DESCRIPTOR + Integer.BYTES - CONTROL));
    p.store(answer, CONTROL + Long.BYTES, RIGHTS_OF_SOCKET);
    p.store(answer, DESCRIPTOR, file);
    p.store(answer, RESULT, Word.ZERO);
    return answer;
  }
}
