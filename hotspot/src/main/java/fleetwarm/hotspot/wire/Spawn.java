package fleetwarm.hotspot.wire;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;

/**
 * The function that starts a {@link Child}. The service's files and sockets are not closed by an
 * exec, and it opens more at any time. So the new process itself lists what it has, and closes
 * that. {@code posix_spawn} can do so only from glibc 2.34 on.
 *
 * <p>Until its exec, that process runs on the caller's stack, with all signals blocked.
 */
final class Spawn {
  /** In place of a descriptor, for {@code /dev/null}. */
  static final int NOTHING = -1;

  private static final int STANDARD_STREAMS = 3;
  private static final Word READ_WRITE_UNTIL_EXEC = Word.of(0x80002);
  private static final Word COPY_UNTIL_EXEC = Word.of(1030);
  private static final Word SET_MASK = Word.of(2);
  private static final Word IGNORED = Word.ONE;
  private static final Word SIGCHLD = Word.of(17);
  private static final Word LAST_SIGNAL = Word.of(64);

  // System calls, which neither libjsig nor another preloaded wrapper hears of.
  private static final int OPEN = 2;
  private static final int SIGNAL_ACTION = 13;
  private static final int SIGNAL_MASK = 14;
  private static final int DUP2 = 33;
  private static final int EXECVE = 59;
  private static final int EXIT = 60;
  private static final int FCNTL = 72;
  private static final int SETPGID = 109;
  private static final int GETDENTS = 217;

  private static final int ACTION_BYTES = 32;
  private static final int LIST_BYTES = 4096;
  private static final int ENTRY_LENGTH = 16;
  private static final int ENTRY_NAME = 19;
  private static final Word FAILED = Word.of(-1);

  /**
   * Takes the vectors of arguments and of variables, whether the child leads a group, and the
   * descriptors for its three standard streams. Gives its id, or the negated {@code errno}.
   */
  static final long FUNCTION = new Spawn().write();

  private final Procedure p = new Procedure();
  private final long syscall = Native.function("syscall");

  private long write() {
    Label parent = p.label();
    Label failed = p.label();
    Label reaped = p.label();
    Word all = p.buffer(Long.BYTES);
    Word usual = p.buffer(Long.BYTES);
    Word errno = p.call(Native.function("__errno_location"));
    Word error = p.variable(Word.ZERO);
    p.store(all, 0, Word.of(-1));
    call(SIGNAL_MASK, SET_MASK, all, usual, Word.of(Long.BYTES));
    Word pid = p.withSign(p.call(Native.function("vfork")));
    p.jumpUnlessZero(pid, parent);

    dropHandlers();
    Label follows = p.label();
    p.jumpIfZero(p.argument(2), follows);
    call(SETPGID, Word.ZERO, Word.ZERO);
    p.mark(follows);
    closeOthers(failed);
    setStandardStreams(failed);
    call(SIGNAL_MASK, SET_MASK, usual, Word.ZERO, Word.of(Long.BYTES));
    call(EXECVE, p.load(p.argument(0), 0), p.argument(0), p.argument(1));
    p.mark(failed);
    p.set(error, p.load(errno, 0, 4));
    call(EXIT, Word.of(127));

    p.mark(parent);
    Label forked = p.label();
    p.jumpIf(pid, Test.UNEQUAL, FAILED, forked);
    p.set(error, p.load(errno, 0, 4));
    p.jump(reaped);
    p.mark(forked);
    p.jumpIfZero(error, reaped);
    p.call(Native.function("waitpid"), pid, Word.ZERO, Word.ZERO);
    p.mark(reaped);
    call(SIGNAL_MASK, SET_MASK, usual, Word.ZERO, Word.of(Long.BYTES));
    Label started = p.label();
    p.jumpIfZero(error, started);
    p.give(p.subtract(Word.ZERO, error));
    p.mark(started);
    p.give(pid);
    return p.finish();
  }

  /**
   * A handler would run on the service's memory. A shell that ignored SIGCHLD would lose a status.
   */
  private void dropHandlers() {
    Label drop = p.label();
    Label done = p.label();
    Word byDefault = p.buffer(ACTION_BYTES);
    Word action = p.buffer(ACTION_BYTES);
    for (int at = 0; at < ACTION_BYTES; at += Long.BYTES) {
      p.store(byDefault, at, Word.ZERO);
    }
    Word signal = p.variable(Word.ZERO);
    Label next = p.here();
    p.jumpIf(signal, Test.EQUAL, LAST_SIGNAL, done);
    p.set(signal, p.add(signal, 1));
    p.jumpIf(signal, Test.EQUAL, SIGCHLD, drop);
    call(SIGNAL_ACTION, signal, Word.ZERO, action, Word.of(Long.BYTES));
    p.jumpIf(p.load(action, 0), Test.EQUAL, IGNORED, next);
    p.mark(drop);
    call(SIGNAL_ACTION, signal, byDefault, Word.ZERO, Word.of(Long.BYTES));
    p.jump(next);
    p.mark(done);
  }

  /** Leaves only the descriptors that are meant for its standard streams. */
  private void closeOthers(Label failed) {
    Label done = p.label();
    Word folder = call(OPEN, Word.of(Raw.allocate("/proc/self/fd")), Word.ZERO);
    p.jumpIf(folder, Test.EQUAL, FAILED, failed);
    Word list = p.buffer(LIST_BYTES);
    Label more = p.here();
    Word bytes = call(GETDENTS, folder, list, Word.of(LIST_BYTES));
    p.jumpIf(p.add(bytes, -1), Test.NOT_BELOW, Word.of(LIST_BYTES), done);
    Word entry = p.variable(list);
    Label next = p.here();
    p.jumpIf(entry, Test.EQUAL, p.add(list, bytes), more);
    Word name = p.add(entry, ENTRY_NAME);
    p.set(entry, p.add(entry, p.load(entry, ENTRY_LENGTH, 2)));
    p.jumpIf(p.load(name, 0, 1), Test.EQUAL, Word.of('.'), next);
    Word open = p.withSign(p.call(Native.function("atoi"), name));
    p.jumpIf(open, Test.EQUAL, folder, next);
    for (int standard = 0; standard < STANDARD_STREAMS; standard++) {
      p.jumpIf(open, Test.EQUAL, sourceOf(standard), next);
    }
    call(Linux.CLOSE, open);
    p.jump(next);
    p.mark(done);
    call(Linux.CLOSE, folder);
  }

  /** By way of higher numbers, since any source may have the number of another stream. */
  private void setStandardStreams(Label failed) {
    Word nothing = call(OPEN, Word.of(Raw.allocate("/dev/null")), READ_WRITE_UNTIL_EXEC);
    Word[] copies = new Word[STANDARD_STREAMS];
    for (int standard = 0; standard < STANDARD_STREAMS; standard++) {
      Label given = p.label();
      Word source = p.variable(sourceOf(standard));
      p.jumpIf(source, Test.UNEQUAL, Word.of(NOTHING), given);
      p.set(source, nothing);
      p.mark(given);
      copies[standard] = call(FCNTL, source, COPY_UNTIL_EXEC, Word.of(STANDARD_STREAMS));
    }
    for (int standard = 0; standard < STANDARD_STREAMS; standard++) {
      p.jumpIf(call(DUP2, copies[standard], Word.of(standard)), Test.EQUAL, FAILED, failed);
    }
  }

  private Word sourceOf(int standard) {
    return p.argument(3 + standard);
  }

  private Word call(int number, Word... values) {
    Word[] all = new Word[values.length + 1];
    all[0] = Word.of(number);
    System.arraycopy(values, 0, all, 1, values.length);
    return p.call(syscall, all);
  }
}
