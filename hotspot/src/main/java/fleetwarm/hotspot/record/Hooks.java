package fleetwarm.hotspot.record;

import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.code.Image;
import fleetwarm.hotspot.jdk.Description.Hook;
import fleetwarm.hotspot.jdk.Description.Make;
import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.jdk.Relocation;
import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.Symbols;
import fleetwarm.hotspot.machine.Symbols.Symbol;
import fleetwarm.hotspot.machine.UnsupportedJvm;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.vm.Holds;
import fleetwarm.hotspot.vm.Roots;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmCode;
import fleetwarm.hotspot.vm.VmCompilers;
import fleetwarm.hotspot.vm.VmEncodings;
import fleetwarm.hotspot.vm.VmProcedure;
import fleetwarm.hotspot.vm.Zgc;

/**
 * What runs on C2's threads. Each hook stands in for one of HotSpot's functions, and calls it. They
 * fill a {@link Trace}, and offer it to the {@link Tap} at the end of a compile.
 */
final class Hooks {
  static final int FUTEX = 202;

  /** The address of a byte that is set once the JVM waits for its compilers to stop. */
  static final long HALTING = Libjvm.symbol(Unexported.COMPILE_BROKER_SHOULD_BLOCK);

  private static final int FUTEX_WAIT = 128;
  private static final long WAIT_NS = 20_000_000;

  /** A compile that nobody has taken after so many waits is lost to the pack. */
  private static final int MAX_WAITS = 500;

  /** {@code mov rax, [rdi + OFFSET]}, but for its last byte. */
  private static final int LOAD_FIELD = 0x478B48;

  static final long GET = Native.function("pthread_getspecific");

  private final Detours detours = new Detours();
  private final Traces traces = new Traces();
  final Word key = traces.key;
  private final Word pipe;
  private final Word open;
  private final Pause pause;

  /**
   * @param pipe where to write the address of each trace that is offered
   * @param open the address of a word that is 0 once nobody reads
   * @param pause holds each thread when it first parses an instruction
   */
  Hooks(int pipe, long open, Pause pause) {
    this.pause = pause;
    this.pipe = Word.of(pipe);
    this.open = Word.of(open);
  }

  /** The hook that starts a trace goes in last, as all others do nothing without one. */
  void install() {
    Symbol parse = Symbols.find(Unexported.PARSE_DO_ONE_BLOCK);
    requireUse(parse, Unpublished.PARSE_METHOD);
    requireUse(parse, Unpublished.COMPILE_ENV);
    requireUse(Symbols.find(Unexported.CI_OBJECT_FACTORY_GET), Unpublished.FACTORY_OBJECTS);

    requireUse(Symbols.find(Unexported.CI_ENV_COMPILE_ID), LOAD_FIELD | Unpublished.ENV_TASK << 24);
    compileInBackground();
    long next = Holds.aroundCompiles(Detours.callee(Hook.NEXT_TASK), open);
    detours.redirect(Hook.NEXT_TASK, ending(next));
    new Corrections(detours, key).install();
    markClassBases();
    noteLookalikes();
    noteVectors(Hook.LOAD_OF_VECTOR_LOOP);
    noteVectors(Hook.STORE_OF_VECTOR_LOOP);
    long allocate = Detours.callee(Hook.MEMORY_OF_MAPS);
    detours.redirect(Hook.MEMORY_OF_MAPS, zeroing(allocate));
    long malloc = Detours.callee(Hook.MEMORY_OF_SCOPES);
    detours.redirect(Hook.MEMORY_OF_SCOPES, zeroing(malloc));
    long finish = Detours.callee(Hook.NEW_CODE);
    detours.redirect(Hook.NEW_CODE, copying(finish));
    long announce = Detours.callee(Hook.CODE_IN_USE);
    detours.redirect(Hook.CODE_IN_USE, offering(announce));
    long step = Detours.callee(Hook.PARSED_INSTRUCTION);
    detours.redirect(Hook.PARSED_INSTRUCTION, tracing(new NanChecks(key).parsing(step)));
  }

  /**
   * A compile command or directive can have a thread wait for the compile that it asks for. C2 in
   * turn waits for the reader, which may be that thread or need its locks. So nobody waits.
   */
  private void compileInBackground() {
    long original = Detours.callee(Hook.QUEUED_COMPILE);
    Procedure p = new Procedure();
    p.set(p.argument(VmCompilers.AFTER_REASON), Word.ZERO);
    p.passTo(original);
    detours.redirect(Hook.QUEUED_COMPILE, p.finish());
  }

  /** A compile is over when its thread comes for the next task. */
  private long ending(long takeTask) {
    Procedure p = new Procedure();
    Label go = p.label();
    Word trace = p.call(GET, key);
    p.jumpIfZero(trace, go);
    CompileSize.end(p, trace);
    LargeCompiles.endTurn(p, trace);
    p.mark(go);
    p.passTo(takeTask);
    return p.finish();
  }

  /** Notes each instruction that C2 parses. It leaves out those that the profile never saw. */
  private long tracing(long original) {
    Procedure p = new Procedure();
    Word parser = p.argument(0);
    Label has = p.label();
    Label same = p.label();
    Label go = p.label();
    Word trace = p.call(GET, key);
    p.jumpUnlessZero(trace, has);
    pause.holdIn(p);
    p.set(trace, traces.take(p, go));
    p.mark(has);

    Word compile = p.load(parser, Unpublished.PARSE_COMPILE);
    Word environment = p.load(compile, Unpublished.COMPILE_ENV);
    Word method = p.load(p.load(parser, Unpublished.PARSE_METHOD), Unpublished.CI_SUBJECT);
    Word id = compileIdOf(p, p.load(environment, Unpublished.ENV_TASK));
    p.jumpIf(id, Test.EQUAL, p.load(trace, Trace.COMPILE_ID), same);
    // The thread has its maker's mode, which a native library may have set to flush tiny numbers.
    p.resetFloatingPointMode();
    p.store(trace, Trace.COMPILE_ID, id);
    p.store(trace, Trace.ENVIRONMENT, environment);
    p.store(trace, Trace.STEP_COUNT, Word.ZERO);
    p.store(trace, Trace.HAS_LOOKALIKE, Word.ZERO);
    p.store(trace, Trace.HAS_JOINED_CHAIN, Word.ZERO);
    p.store(trace, Trace.COMPUTES_NANS, Word.ZERO);
    p.store(trace, Trace.TRIES_VECTORS, Word.ZERO);
    p.store(trace, Trace.HAS_VECTORS, Word.ZERO);
    if (Make.LISTS_INLINED_ON_REQUEST) {
      p.store(environment, Unpublished.ENV_LISTS_INLINED, Word.ONE, 1);
    }
    BlindBets.avoid(p, compile, method);
    CompileSize.OF_C2.begin(p, trace);
    p.mark(same);

    append(p, trace, Trace.STEP_COUNT, method, p.load(parser, Unpublished.PARSE_BCI, 4));
    LargeCompiles.awaitTurn(p, trace);
    p.mark(go);
    p.give(p.call(original, parser));
    return p.finish();
  }

  /** Copies a new method before the VM links it. No object can move during this. */
  private long copying(long original) {
    Procedure p = new Procedure();
    Word code = p.argument(0);
    Label go = p.label();
    Word trace = traceOf(p, p.load(code, Header.COMPILE_ID, 4), go);
    Word maps = p.load(code, Header.MAPS);
    p.jumpIfZero(maps, go);
    copy(p, trace, Image.BLOB, code, p.load(code, Header.SIZE, 4));
    Parts.copyTables(p, trace, code);
    copy(p, trace, Image.MAPS, maps, p.load(maps, VmTables.offset("ImmutableOopMapSet::_size"), 4));
    p.store(trace, Trace.CODE_ADDRESS, code);
    p.store(trace, Trace.REDEFINITIONS, Vm.redefinitionsSoFar(p));
    p.store(trace, Trace.REFERENCE_COUNT, Word.ZERO);
    noteTable(p, trace, code);
    noteConstants(p, trace);
    p.mark(go);
    p.give(p.call(original, code));
    return p.finish();
  }

  private static void noteTable(Procedure p, Word trace, Word code) {
    Label done = p.label();
    Word at = p.add(code, p.load(code, Header.OBJECTS_OFFSET, 4));
    Word end = p.add(at, VmCode.objectBytesOf(p, code));
    Label loop = p.here();
    p.jumpIf(at, Test.NOT_BELOW, end, done);
    Word object = p.load(at, 0);
    append(p, trace, Trace.REFERENCE_COUNT, object, p.call(VmProcedure.MAKE_HANDLE, object));
    p.set(at, p.add(at, Long.BYTES));
    p.jump(loop);
    p.mark(done);
  }

  private static void noteConstants(Procedure p, Word trace) {
    Label done = p.label();
    Word factory = p.load(p.load(trace, Trace.ENVIRONMENT), Unpublished.ENV_FACTORY);
    Word bucket = p.add(factory, Unpublished.FACTORY_OBJECTS - Long.BYTES);
    Word end =
        p.add(factory, Unpublished.FACTORY_OBJECTS + Long.BYTES * Unpublished.FACTORY_BUCKETS);
    Label buckets = p.here();
    p.set(bucket, p.add(bucket, Long.BYTES));
    p.jumpIf(bucket, Test.NOT_BELOW, end, done);
    Word link = p.load(bucket, 0);
    Label links = p.here();
    p.jumpIfZero(link, buckets);
    Word handle = p.load(p.load(link, 0), Unpublished.CI_SUBJECT);
    append(p, trace, Trace.REFERENCE_COUNT, Roots.resolve(p, handle), handle);
    p.set(link, p.load(link, Long.BYTES));
    p.jump(links);
    p.mark(done);
  }

  /** The code is in use by now. The thread waits in native state, so that collections go on. */
  private long offering(long original) {
    Procedure p = new Procedure();
    Word code = p.argument(0);
    Label done = p.label();
    Word flags = p.load(code, Unpublished.CODE_FLAGS, 1);
    p.call(original, code, p.argument(1));
    Word trace = traceOf(p, compileIdOf(p, p.argument(1)), done);
    p.jumpIfZero(p.load(trace, Trace.COPIES), done);
    p.store(trace, Trace.CODE_FLAGS, flags);
    Parts.copyLateTables(p, trace, code);
    Word thread = p.call(Libjvm.symbol(Unexported.THREAD_LOCAL_STORAGE_THREAD));
    p.store(trace, Trace.THREAD, thread);
    VmProcedure.leaveVm(p, thread);
    p.store(trace, Trace.STATE, Word.of(Trace.OFFERED), 4);
    Word message = p.buffer(Long.BYTES);
    p.store(message, 0, trace);
    p.call(Native.function("write"), pipe, message, Word.of(Long.BYTES));
    awaitReader(p, trace);
    VmProcedure.enterVm(p, thread);
    for (int part = 0; part < Image.PARTS; part++) {
      p.call(Native.function("free"), p.load(trace, Trace.COPIES + (long) Long.BYTES * part));
    }
    p.store(trace, Trace.COPIES, Word.ZERO);
    p.mark(done);
    p.give(Word.ZERO);
    return p.finish();
  }

  /** An offer can be taken back. A reader is waited for, unless the JVM is halting under it. */
  private void awaitReader(Procedure p, Word trace) {
    Label done = p.label();
    Label withdraw = p.label();
    Label wait = p.label();
    Word waits = p.variable(Word.ZERO);
    Word timeout = p.buffer(2 * Long.BYTES);
    p.store(timeout, 0, Word.ZERO);
    p.store(timeout, Long.BYTES, Word.of(WAIT_NS));
    Label loop = p.here();
    Word state = p.load(trace, Trace.STATE, 4);
    p.jumpIfZero(state, done);
    p.jumpUnlessZero(p.load(Word.of(HALTING), 0, 1), done);
    p.jumpIfZero(p.load(open, 0), withdraw);
    p.jumpIf(waits, Test.BELOW, Word.of(MAX_WAITS), wait);
    p.mark(withdraw);
    Word before = p.exchange(trace, Trace.STATE, Word.of(Trace.OFFERED), Word.of(Trace.IDLE));
    p.jumpIf(before, Test.UNEQUAL, Word.of(Trace.TAKEN), done);
    p.mark(wait);
    p.call(Native.function("syscall"), Word.of(FUTEX), trace, Word.of(FUTEX_WAIT), state, timeout);
    p.set(waits, p.add(waits, 1));
    p.jump(loop);
    p.mark(done);
  }

  /**
   * C2 writes the base of compressed classes into code as any other number, in as few bytes as it
   * can. This gives it eight bytes and a relocation.
   */
  private void markClassBases() {
    String[] moves = {Hook.CLASS_BASE_UNSIGNED, Hook.CLASS_BASE_SIGNED, Hook.CLASS_BASE_WIDE};
    for (int i = 0; i < moves.length; i++) {
      if (moves[i].isEmpty()) {
        continue;
      }
      long original = Detours.callee(moves[i]);
      Procedure p = new Procedure();
      Label notC2 = p.label();
      Word given = p.argument(2);
      p.jumpIfZero(p.call(GET, key), notC2);
      p.give(
          p.call(
              Libjvm.symbol(Unexported.ASSEMBLER_MOV64),
              p.argument(0),
              p.argument(1),
              i == 0 ? p.low(given, 4) : i == 1 ? p.withSign(given) : given,
              Word.of(Relocation.ENTRY_GUARD),
              Word.of(Relocation.UNUSED_FORMAT)));
      p.mark(notC2);
      p.give(p.call(original, p.argument(0), p.argument(1), given));
      detours.redirect(moves[i], p.finish());
    }
  }

  /**
   * The card table and the VM's statics are known in code by their values alone. C2 emits a
   * program's own 64-bit numbers in one place, where this notes any that has such a value.
   */
  private void noteLookalikes() {
    long original = Detours.callee(Hook.LONG_IN_CODE);
    Procedure p = new Procedure();
    Word number = p.argument(2);
    Label alike = p.label();
    Label go = p.label();
    Word trace = p.call(GET, key);
    p.jumpIfZero(trace, go);
    if (!Zgc.IS_ON) {
      p.jumpIf(number, Test.EQUAL, Word.of(VmEncodings.cardTable()), alike);
    }
    p.jumpIf(number, Test.BELOW, Word.of(Libjvm.BASE), go);
    p.jumpIf(number, Test.NOT_BELOW, Word.of(Libjvm.END), go);
    p.mark(alike);
    p.store(trace, Trace.HAS_LOOKALIKE, Word.ONE);
    p.mark(go);
    p.give(p.call(original, p.argument(0), p.argument(1), number));
    detours.redirect(Hook.LONG_IN_CODE, p.finish());
  }

  /**
   * Notes that C2 vectorizes a loop. The code's own flag for wide vectors would not tell: with
   * AVX-512, each short copy or comparison of a text sets it too.
   */
  private void noteVectors(String hook) {
    Procedure p = new Procedure();
    Label go = p.label();
    Word trace = p.call(GET, key);
    p.jumpIfZero(trace, go);
    p.store(trace, Trace.HAS_VECTORS, Word.ONE);
    p.mark(go);
    p.passTo(Detours.callee(hook));
    detours.redirect(hook, p.finish());
  }

  /** The gaps between tables would otherwise carry what the memory held before. */
  private static long zeroing(long allocator) {
    Procedure p = new Procedure();
    Label failed = p.label();
    Word memory = p.call(allocator, p.argument(0), p.argument(1), p.argument(2), p.argument(3));
    p.jumpIfZero(memory, failed);
    p.call(Native.function("memset"), memory, Word.ZERO, p.low(p.argument(0), 4));
    p.mark(failed);
    p.give(memory);
    return p.finish();
  }

  private Word traceOf(Procedure p, Word compileId, Label none) {
    Word trace = p.call(GET, key);
    p.jumpIfZero(trace, none);
    p.jumpIf(p.load(trace, Trace.COMPILE_ID), Test.UNEQUAL, compileId, none);
    return trace;
  }

  private static Word compileIdOf(Procedure p, Word task) {
    return p.load(task, VmTables.offset("CompileTask::_compile_id"), 4);
  }

  /** Counts the row even if there is no room for it. */
  static void append(Procedure p, Word trace, int countAt, Word first, Word second) {
    boolean steps = countAt == Trace.STEP_COUNT;
    Label full = p.label();
    Word count = p.load(trace, countAt);
    p.store(trace, countAt, p.add(count, 1));
    p.jumpIf(count, Test.NOT_BELOW, Word.of(steps ? Trace.MAX_STEPS : Trace.MAX_REFERENCES), full);
    Word row = p.add(p.add(trace, p.shift(count, 4)), steps ? Trace.STEPS : Trace.REFERENCES);
    p.store(row, 0, first);
    p.store(row, Long.BYTES, second);
    p.mark(full);
  }

  /** A copy starts with its length. */
  static void copy(Procedure p, Word trace, int part, Word source, Word bytes) {
    Word copy = p.call(Native.function("malloc"), p.add(bytes, Long.BYTES));
    Label failed = p.label();
    p.store(trace, Trace.COPIES + (long) Long.BYTES * part, copy);
    p.jumpIfZero(copy, failed);
    p.store(copy, 0, bytes);
    p.call(Native.function("memcpy"), p.add(copy, Long.BYTES), source, bytes);
    p.mark(failed);
  }

  /** A wrong offset would crash a hook before the probe could tell. */
  static void requireUse(Symbol function, int offset) {
    for (long at = function.address(); at < function.address() + function.size(); at++) {
      if (Raw.i4(at) == offset) {
        return;
      }
    }
    throw new UnsupportedJvm("its compiler's structures have another layout");
  }
}
