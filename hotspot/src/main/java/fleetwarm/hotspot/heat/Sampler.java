package fleetwarm.hotspot.heat;

import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.vm.Suspension;
import fleetwarm.hotspot.vm.VmCode;
import fleetwarm.hotspot.vm.VmFlags;
import fleetwarm.hotspot.vm.VmProcedure;
import java.util.ArrayList;
import java.util.List;

/**
 * Asks the threads that are running Java code where they are. Each answers for itself at its next
 * poll, in one of HotSpot's asynchronous handshakes. So no thread waits for another, no system call
 * is interrupted, and the service's own profilers keep their signals and timers.
 */
public final class Sampler {
  private static final int MOST_FRAMES = 5;

  /** At a time. With more running threads, they take turns. */
  private static final int QUESTIONS = 8;

  /** A question is a {@code HandshakeClosure}, which has its functions and name before these. */
  private static final int STATE = 16;

  private static final int FRAMES = 24;
  private static final int CHARGED = 32;
  private static final int COMPILE_IDS = 40;
  private static final int QUESTION_BYTES = 64;

  private static final int FREE = 0;
  private static final int ASKED = 1;
  private static final int DONE = 2;

  /** In place of the frames of a thread that has left Java's code before its next poll. */
  private static final int NO_ANSWER = -1;

  /** A thread is deep in its stack if it uses more than one part in 2 to this power. */
  private static final int DEEP_SHIFT = 5;

  /** Not zero once a thread has answered from there. */
  private final long deep = Raw.allocate(Long.BYTES);

  /** Never freed, as the VM may hold one for as long as a thread sleeps. */
  private final long questions = Raw.allocate((long) QUESTIONS * QUESTION_BYTES);

  private final long ask = asking();
  private long turn;

  public Sampler() {
    long finish = finishing();
    long[] functions = {
      answering(),
      finish,
      finish,
      Libjvm.symbol(Unexported.ASYNC_HANDSHAKE_CLOSURE_IS_ASYNC),
      Libjvm.symbol(Unexported.HANDSHAKE_CLOSURE_IS_SUSPEND),
      Libjvm.symbol(Unexported.HANDSHAKE_CLOSURE_IS_ASYNC_EXCEPTION)
    };
    long table = Raw.allocate((long) Long.BYTES * functions.length);
    Raw.UNSAFE.copyMemory(functions, Raw.LONGS, null, table, (long) Long.BYTES * functions.length);
    long name = Raw.allocate("Sample");
    for (int i = 0; i < QUESTIONS; i++) {
      Raw.UNSAFE.putLong(null, question(i), table);
      Raw.UNSAFE.putLong(null, question(i) + Long.BYTES, name);
    }
  }

  /** Returns the answers that have come since the last call, and asks again. */
  public List<Sample> take() {
    List<Sample> samples = new ArrayList<>();
    for (int i = 0; i < QUESTIONS; i++) {
      long question = question(i);
      if (Raw.UNSAFE.getLongVolatile(null, question + STATE) == DONE) {
        int frames = Raw.i4(question + FRAMES);
        if (frames != NO_ANSWER) {
          int[] compileIds = new int[frames];
          for (int frame = 0; frame < frames; frame++) {
            compileIds[frame] = Raw.i4(question + COMPILE_IDS + (long) Integer.BYTES * frame);
          }
          samples.add(new Sample(compileIds, Raw.i4(question + CHARGED)));
        }
        Raw.UNSAFE.putLong(null, question + STATE, FREE);
      }
    }
    turn = Native.run(ask, null, null, questions, turn);
    return samples;
  }

  /** Tells whether any answer so far has come from C2's code deep in a thread's stack. */
  public boolean hasSeenDeepStack() {
    return Raw.UNSAFE.getLongVolatile(null, deep) != 0;
  }

  private long question(int index) {
    return questions + (long) QUESTION_BYTES * index;
  }

  /** Takes the questions and the index of the first thread to look at. Gives that of the next. */
  private static long asking() {
    VmProcedure vm = new VmProcedure();
    Procedure p = vm.code;
    Label done = p.label();
    Label inRange = p.label();
    Label free = p.label();
    Word question = vm.a;
    Word index = vm.b;
    Word end = p.add(question, (long) QUESTIONS * QUESTION_BYTES);
    Word handle = p.buffer(Suspension.LIST_BYTES);
    p.call(Unexported.THREADS_LIST_HANDLE_NEW, handle, vm.thread);
    Word list = p.load(handle, Unpublished.HANDLE_LIST);
    Word length = p.load(list, "ThreadsList::_length", 4);
    Word threads = p.load(list, "ThreadsList::_threads");
    Word left = p.variable(length);

    Label next = p.here();
    p.jumpIfZero(left, done);
    p.set(left, p.add(left, -1));
    p.jumpIf(index, Test.BELOW, length, inRange);
    p.set(index, Word.ZERO);
    p.mark(inRange);
    Word thread = p.load(p.add(threads, p.shift(index, 3)), 0);
    p.set(index, p.add(index, 1));
    Word state = p.load(thread, "JavaThread::_thread_state", 4);
    p.jumpIf(state, Test.UNEQUAL, Word.of(VmTables.constant("_thread_in_Java")), next);
    // It has not had a core since it was last asked.
    p.jumpUnlessZero(p.and(p.load(thread, "Thread::_poll_data"), 1), next);
    Label search = p.here();
    p.jumpIf(question, Test.EQUAL, end, done);
    p.jumpIf(p.load(question, STATE), Test.EQUAL, Word.of(FREE), free);
    p.set(question, p.add(question, QUESTION_BYTES));
    p.jump(search);
    p.mark(free);
    p.store(question, STATE, Word.of(ASKED));
    p.store(question, FRAMES, Word.of(NO_ANSWER));
    p.call(Unexported.HANDSHAKE_EXECUTE, question, thread);
    p.jump(next);

    p.mark(done);
    p.call(Unexported.THREADS_LIST_HANDLE_END, handle);
    vm.give(index);
    return vm.finish();
  }

  /** The VM deletes a question once it is answered, or its thread has ended. */
  private static long finishing() {
    Procedure p = new Procedure();
    p.store(p.argument(0), STATE, Word.of(DONE));
    p.give(Word.ZERO);
    return p.finish();
  }

  /** Runs on the thread that was asked. Compiled frames have fixed sizes, so it needs no maps. */
  private long answering() {
    Procedure p = new Procedure();
    Label done = p.label();
    Label inLoop = p.label();
    Word question = p.argument(0);
    Word thread = p.argument(1);
    Word anchor = p.add(thread, VmTables.offset("JavaThread::_anchor"));
    Word stack = p.load(anchor, "JavaFrameAnchor::_last_Java_sp");
    p.jumpIfZero(stack, done);
    Word stub = blobAt(p, returnAddress(p, stack), done);
    Label atPoll = p.label();
    VmCode.jumpIfSafepoint(p, stub, atPoll);
    VmCode.jumpIfMethod(p, stub, done);
    p.store(question, FRAMES, Word.ZERO);
    p.store(question, CHARGED, Word.ZERO);
    p.jump(done);

    p.mark(atPoll);
    p.store(question, FRAMES, Word.ZERO);
    p.store(question, CHARGED, Word.ONE);
    p.set(stack, above(p, stack, stub));
    Word atReturn =
        Word.of(Libjvm.symbol(Unexported.SHARED_RUNTIME_POLLING_PAGE_RETURN_HANDLER_BLOB));
    p.jumpIf(stub, Test.UNEQUAL, p.load(atReturn, 0), inLoop);
    // A method polls at its return after its frame has gone.
    note(p, question, p.load(thread, "JavaThread::_saved_exception_pc"), done);
    p.mark(inLoop);
    p.set(stack, above(p, stack, note(p, question, returnAddress(p, stack), done)));
    p.jump(inLoop);

    p.mark(done);
    noteDepth(p, question, thread, stack);
    p.give(Word.ZERO);
    return p.finish();
  }

  /**
   * A boot's deep stacks mostly have frames of the interpreter's and the VM's, and do not count.
   */
  private void noteDepth(Procedure p, Word question, Word thread, Word stack) {
    Label shallow = p.label();
    p.jumpIf(p.load(question, FRAMES), Test.UNEQUAL, Word.of(MOST_FRAMES), shallow);
    Word used = p.subtract(p.load(thread, "JavaThread::_stack_base"), stack);
    Word size = p.load(thread, "JavaThread::_stack_size");
    p.jumpIf(used, Test.BELOW, p.shift(size, -DEEP_SHIFT), shallow);
    p.store(Word.of(deep), 0, Word.ONE);
    p.mark(shallow);
  }

  /**
   * Adds a frame to the answer and gives its code, if that is C2's and there is room. It reads only
   * the header, as code whose frame has gone may have been freed since the poll.
   */
  private static Word note(Procedure p, Word question, Word address, Label otherwise) {
    Label compiled = p.label();
    Label noted = p.label();
    Word frames = p.load(question, FRAMES);
    p.jumpIf(frames, Test.EQUAL, Word.of(MOST_FRAMES), otherwise);
    Word code = blobAt(p, address, otherwise);
    VmCode.jumpIfMethod(p, code, compiled);
    p.jump(otherwise);
    p.mark(compiled);
    p.jumpIf(p.load(code, Header.LEVEL, 1), Test.UNEQUAL, Word.of(Header.TOP_LEVEL), otherwise);
    Word count = p.add(frames, 1);
    p.store(question, FRAMES, count);
    p.store(
        p.add(question, p.shift(frames, 2)), COMPILE_IDS, p.load(code, Header.COMPILE_ID, 4), 4);

    p.jumpIf(p.load(question, CHARGED), Test.UNEQUAL, count, noted);
    Word instructions =
        p.subtract(p.add(code, p.load(code, Header.OBJECTS_OFFSET, 4)), VmCode.startOf(p, code));
    p.jumpIf(Word.of(VmFlags.get("InlineSmallCode")), Test.BELOW, instructions, noted);
    p.store(question, CHARGED, p.add(count, 1));
    p.mark(noted);
    return code;
  }

  private static Word blobAt(Procedure p, Word address, Label none) {
    Word blob = p.call(Unexported.CODE_CACHE_FIND_BLOB, address);
    p.jumpIfZero(blob, none);
    return blob;
  }

  /** Into the frame that starts at this place in the stack. */
  private static Word returnAddress(Procedure p, Word stack) {
    return p.load(stack, -Long.BYTES);
  }

  private static Word above(Procedure p, Word stack, Word blob) {
    return p.add(stack, p.shift(p.load(blob, Header.FRAME_WORDS, 4), 3));
  }
}
