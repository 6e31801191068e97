package fleetwarm.hotspot.record;

import fleetwarm.hotspot.code.Image;
import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.UnsupportedJvm;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.record.Compilation.Constant;
import fleetwarm.hotspot.record.Compilation.Parsed;
import fleetwarm.hotspot.record.Compilation.Read;
import fleetwarm.hotspot.record.Compilation.Seen;
import fleetwarm.hotspot.vm.LongMap;
import fleetwarm.hotspot.vm.Redefined;
import fleetwarm.hotspot.vm.Roots;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmMethod;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Copies a trace, and the record that C2 keeps of its own questions ({@code ciObjectFactory}),
 * while its thread waits. That thread keeps all that they mention alive.
 */
final class RecordReader {
  static final long CLASS_KIND = Libjvm.kind(Unexported.CI_INSTANCE_KLASS_VTABLE);
  private static final long METHOD_KIND = Libjvm.kind(Unexported.CI_METHOD_VTABLE);
  private static final long[] ARRAY_KINDS = {
    Libjvm.kind(Unexported.CI_OBJ_ARRAY_KLASS_VTABLE),
    Libjvm.kind(Unexported.CI_TYPE_ARRAY_KLASS_VTABLE)
  };
  private static final long ELEMENTS = VmTables.offset("GrowableArray<int>::_data");
  private static final int BEING_INITIALIZED =
      VmTables.constant("InstanceKlass::being_initialized");
  private static final int DOUBLE = VmTables.constant("T_DOUBLE");
  private static final int LONG = VmTables.constant("T_LONG");
  private static final int OBJECT = VmTables.constant("T_OBJECT");
  private static final int ARRAY = VmTables.constant("T_ARRAY");

  /** Every record has these, and none is ever unloaded. Only one thread reads records. */
  private static final LongMap<Class<?>> WELL_KNOWN = new LongMap<>();

  private final long trace;
  private final Vm vm;
  private final long factory;
  private final byte[][] parts = new byte[Image.PARTS][];
  private final List<Parsed> parsed = new ArrayList<>();
  private final List<VmMethod> replaced = new ArrayList<>();
  private final LongMap<Object> metadata = new LongMap<>(2 * WELL_KNOWN.size());
  private final List<Seen> classes = new ArrayList<>();
  private final List<VmMethod> methods = new ArrayList<>();
  private final List<Constant> constants = new ArrayList<>();
  private final LongMap<Constant> constantsByView = new LongMap<>();
  private final LongMap<Object> references = new LongMap<>();

  RecordReader(long trace, Vm vm) {
    this.trace = trace;
    this.vm = vm;
    factory = Raw.word(Raw.word(trace + Trace.ENVIRONMENT) + Unpublished.ENV_FACTORY);
  }

  /** An element of one of the VM's growable arrays of pointers. */
  static long elementOf(long array, int index) {
    return Raw.word(Raw.word(array + ELEMENTS) + (long) Long.BYTES * index);
  }

  /** The address of the method that was compiled. */
  static long methodOf(long trace) {
    long task = Raw.word(Raw.word(trace + Trace.ENVIRONMENT) + Unpublished.ENV_TASK);
    return Raw.word(task + VmTables.offset("CompileTask::_method"));
  }

  Compilation read() {
    if (Raw.word(trace + Trace.REDEFINITIONS) != vm.redefinitions()) {
      throw new Redefined();
    }
    VmMethod method = vm.methodAt(methodOf(trace));
    boolean whole =
        copyParts()
            && Raw.word(trace + Trace.STEP_COUNT) <= Trace.MAX_STEPS
            && Raw.word(trace + Trace.REFERENCE_COUNT) <= Trace.MAX_REFERENCES;
    if (whole) {
      readMetadata();
      readSteps();
      readObjects();
    }
    int id = Raw.i4(trace + Trace.COMPILE_ID);
    long address = Raw.word(trace + Trace.CODE_ADDRESS);
    return new Compilation(
        method,
        id,
        whole,
        Raw.word(trace + Trace.HAS_LOOKALIKE) != 0,
        Raw.word(trace + Trace.HAS_JOINED_CHAIN) != 0,
        Raw.word(trace + Trace.COMPUTES_NANS) != 0,
        Raw.word(trace + Trace.TRIES_VECTORS) != 0,
        Raw.word(trace + Trace.HAS_VECTORS) != 0,
        address,
        parts,
        parsed,
        replaced,
        metadata,
        classes,
        methods,
        constants,
        references);
  }

  private boolean copyParts() {
    for (int part = 0; part < Image.PARTS; part++) {
      long copy = Raw.word(trace + Trace.COPIES + (long) Long.BYTES * part);
      if (copy == 0) {
        return false;
      }
      parts[part] = Raw.bytes(copy + Long.BYTES, Raw.i4(copy));
    }
    parts[Image.BLOB][Unpublished.CODE_FLAGS] =
        (byte) (Raw.u1(trace + Trace.CODE_FLAGS) & Unpublished.CODE_FLAGS_OF_COMPILER);
    return Parts.arrange(parts, Raw.word(trace + Trace.CODE_ADDRESS));
  }

  private void readMetadata() {
    long list = factory + Unpublished.FACTORY_METADATA;
    for (int i = 0, count = Raw.i4(list); i < count; i++) {
      long view = elementOf(list, i);
      long kind = Raw.word(view);
      long subject = Raw.word(view + Unpublished.CI_SUBJECT);
      if (kind == METHOD_KIND) {
        methods.add(vm.methodAt(subject));
        metadata.put(subject, methods.getLast());
      } else if (kind == CLASS_KIND || kind == ARRAY_KINDS[0] || kind == ARRAY_KINDS[1]) {
        boolean isClass = kind == CLASS_KIND;
        Class<?> type =
            isClass && isShared(view) ? wellKnownAt(subject) : VmClass.mirrorAt(subject);
        metadata.put(subject, type);
        boolean initialized = isClass && stateOf(view, type) >= BEING_INITIALIZED;
        classes.add(
            new Seen(type, initialized, isClass && isTyped(view), isClass && isShared(view)));
      }
    }
  }

  private static Class<?> wellKnownAt(long klass) {
    Class<?> type = WELL_KNOWN.get(klass);
    if (type == null) {
      type = VmClass.mirrorAt(klass);
      WELL_KNOWN.put(klass, type);
    }
    return type;
  }

  /** Each type of C2's has all its class's interfaces, which the view lists when first asked. */
  private static boolean isTyped(long view) {
    return Raw.word(view + Unpublished.CI_CLASS_INTERFACES) != 0;
  }

  /** All compiles share one view of a well-known class, whose state goes on changing. */
  private static int stateOf(long view, Class<?> type) {
    return isShared(view) ? VmClass.stateOf(type) : Raw.u1(view + Unpublished.CI_CLASS_STATE);
  }

  private static boolean isShared(long view) {
    return Raw.u1(view + Unpublished.CI_CLASS_IS_SHARED) != 0;
  }

  private void readSteps() {
    LongMap<Parsed> byMethod = new LongMap<>();
    byte[] steps = Raw.bytes(trace + Trace.STEPS, Trace.ROW * Raw.i4(trace + Trace.STEP_COUNT));
    for (long at = Raw.BYTES; at < Raw.BYTES + steps.length; at += Trace.ROW) {
      long address = Raw.UNSAFE.getLong(steps, at);
      int bci = Raw.UNSAFE.getChar(steps, at + Long.BYTES);
      if (!(metadata.get(address) instanceof VmMethod known)) {
        throw new UnsupportedJvm("its compiler parsed a method that is not in its record");
      }
      if (bci == Trace.REPLACED) {
        replaced.add(known);
        continue;
      }
      Parsed method = byMethod.get(address);
      if (method == null) {
        method = new Parsed(known, new BitSet());
        byMethod.put(address, method);
        parsed.add(method);
      }
      method.instructions().set(bci);
    }
  }

  private void readObjects() {
    for (int i = 0; i < Raw.i4(trace + Trace.REFERENCE_COUNT); i++) {
      long row = trace + Trace.REFERENCES + (long) Trace.ROW * i;
      if (Raw.word(row) != 0) {
        references.put(Raw.word(row), objectOf(Raw.word(row + Long.BYTES)));
      }
    }
    for (int bucket = 0; bucket < Unpublished.FACTORY_BUCKETS; bucket++) {
      long link = Raw.word(factory + Unpublished.FACTORY_OBJECTS + (long) Long.BYTES * bucket);
      for (; link != 0; link = Raw.word(link + Long.BYTES)) {
        readReads(Raw.word(link));
      }
    }
  }

  private void readReads(long view) {
    Constant holder = Objects.requireNonNull(constantOf(view));
    long reads = Raw.word(view + Unpublished.CI_OBJECT_READS);
    for (int i = 0; reads != 0 && i < Raw.i4(reads); i++) {
      long read = Raw.word(reads + ELEMENTS) + (long) Unpublished.CI_READ_BYTES * i;
      int type = Raw.u1(read);
      long value = read + Unpublished.CI_READ_VALUE;
      int offset = Raw.i4(read + Unpublished.CI_READ_OFFSET);
      holder.reads.add(
          type == OBJECT || type == ARRAY
              ? new Read(offset, true, 0, constantOf(Raw.word(value)))
              : new Read(
                  offset,
                  false,
                  type == LONG || type == DOUBLE ? Raw.word(value) : Raw.i4(value),
                  null));
    }
  }

  private Object objectOf(long handle) {
    return Roots.behind(handle, Raw.word(trace + Trace.THREAD));
  }

  /** Null for C2's view of null. */
  private @Nullable Constant constantOf(long view) {
    Constant known = constantsByView.get(view);
    long handle = Raw.word(view + Unpublished.CI_SUBJECT);
    if (known == null && handle != 0) {
      known = new Constant(objectOf(handle));
      constantsByView.put(view, known);
      constants.add(known);
    }
    return known;
  }
}
