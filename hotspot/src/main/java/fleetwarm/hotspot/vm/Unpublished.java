package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.machine.UnsupportedJvm;
import fleetwarm.hotspot.machine.VmTables;
import java.util.List;

/**
 * All offsets and numbers of HotSpot 25 that its own tables leave out. {@link #check} holds them
 * against their published neighbours. A seeder then tries them all on a probe before it publishes,
 * and instances get entries only from the very same build of the JVM.
 */
public final class Unpublished {
  static final int THREAD_BYTES = 0x8A8;
  static final int THREAD_TERMINATED = 0x540;
  static final int THREAD_PARKER = 0x710;

  /**
   * {@code JavaThread::_is_disable_suspend}, one of the flags that stop a thread's JVMTI events.
   */
  static final int THREAD_HIDES_EVENTS = 0x54C;

  public static final int THREAD_RESOURCE_AREA = 0x400;
  public static final int ARENA_SIZE = 0x8;
  public static final int ARENA_CHUNK = 0x18;
  public static final int ARENA_TOP = 0x20;
  public static final int ARENA_END = 0x28;
  public static final int HANDLE_MARK_BYTES = 0x40;

  /** Where a {@code ThreadsListHandle} has its list. */
  public static final int HANDLE_LIST = 0x10;

  /** Of {@code JavaThread::_suspend_flags}. */
  public static final int THREAD_DEOPTIMIZES_OBJECTS = 8;

  /** {@code JvmtiEnvBase::_next}. */
  static final int AGENT_NEXT = 0x10;

  public static final int CLASS_NEST_HOST = 0xF8;
  public static final int CLASS_FIELD_STATUS = 0x1D0;
  public static final int FIELD_FINAL_IS_WRITTEN_LATER = 4;
  public static final int FIELD_INFO_NAME = 0x4;
  public static final int FIELD_INFO_OFFSET = 0x8;
  public static final int FIELD_INFO_ACCESS = 0xC;
  public static final int FIELD_INFO_BYTES = 0x40;

  public static final int METHOD_QUEUED = 0x80;
  public static final int METHOD_NOT_FOR_C2 = 0x100;
  public static final int METHOD_NOT_FOR_C1 = 0x200;
  public static final int PROFILE_CALLS = 0x90;
  public static final int PROFILE_TURNS = 0x94;

  public static final int CALL_ENTRY_APPENDIX = 8;
  public static final int CALL_ENTRY_FLAGS = 0x15;
  public static final int CALL_ENTRY_HAS_APPENDIX = 8;
  public static final int CALL_ENTRY_BYTECODES = 0x16;
  public static final int DYNAMIC_ENTRY_APPENDIX = 8;

  public static final int CODE_PROCESS_FIELDS = 0x40;
  public static final int CODE_GC_EPOCH = 0x48;
  public static final int CODE_PC_CACHE = 0x68;
  public static final int CODE_PC_CACHE_ROWS = 4;
  public static final int CODE_OOPS_SIZE = 0xBC;
  public static final int CODE_METADATA_SIZE = 0xBE;
  public static final int CODE_UNLOADING_STATE = 0xDA;
  public static final int CODE_FLAGS = 0xDC;

  /** The bytes between the header's fields, which hold what the memory held before. */
  public static final List<Integer> CODE_GAPS =
      List.of(0x3A, 0x3B, 0x3C, 0x3D, 0x3E, 0x3F, 0xDE, 0xDF);

  /** Unsafe access, method handle calls, wide vectors, monitors, scoped access. */
  public static final int CODE_FLAGS_OF_COMPILER = 0x1F;

  public static final int CODE_HAS_UNSAFE_ACCESS = 1;
  public static final int CODE_HAS_WIDE_VECTORS = 4;
  public static final int CODE_HEAP_NOT_PROFILED = 0;
  public static final int CODE_HEAP_PROFILED = 1;
  public static final int CODE_HEAP_ANY = 3;
  public static final int MEMORY_TAG_CODE = 4;
  public static final int REASON_NOT_USED = 0xD;

  /** The same in JDK 25.0.2. */
  public static final int CHANGE_NOT_USED = 0xE;

  /** The reason for a compile that is never dropped from the queue as stale. */
  public static final int REASON_FOR_GOOD = 5;

  public static final int DEPENDENCY_STREAM_BYTES = 0x40;
  public static final int DEPENDENCY_STREAM_BUFFER = 0x10;
  public static final int DEPENDENCY_STREAM_KIND = 0x20;
  public static final int DEPENDENCY_ON_CALL_SITE = 8;

  public static final int QUEUE_FIRST = 8;
  public static final int QUEUE_SIZE = 0x20;
  public static final int COMPILER_THREAD_ENV = 0x8B0;
  public static final int COMPILER_THREAD_QUEUE = 0x8C8;
  public static final int TASK_IS_AWAITED = 0x1E;
  public static final int DIRECTIVE_EXCLUDE = 0xE4;

  public static final int DIRECTIVE_INLINE_MATCHERS = 0;

  public static final int STUB_NAME = 0x10;
  public static final int STUB_BEGIN = 0x18;
  public static final int STUB_END = 0x20;

  public static final int LOG_TAG_COUNT = 0x8;
  public static final int LOG_TAGS = 0x10;
  public static final int LOG_INFO_OUTPUTS = 0x40;
  public static final int LOG_INFO = 3;

  public static final int PARSE_COMPILE = 0x10;
  public static final int PARSE_BCI = 0x38;
  public static final int PARSE_METHOD = 0x108;
  public static final int KIT_MAP = 0x28;
  public static final int MAP_STATE = 0x38;
  public static final int STATE_STACK_START = 0x10;
  public static final int STATE_STACK_DEPTH = 0x20;
  public static final int NODE_INPUTS = 0x8;
  public static final int NODE_FLAGS = 0x30;
  public static final int NODE_IS_CONSTANT = 0x10;
  public static final int TYPE_CONSTANT = 0x30;

  /** Of a {@code StringConcat}. */
  public static final int CHAIN_OPERANDS = 0x20;

  public static final int CHAIN_MODES = 0x28;
  public static final int COMPILE_ENV = 0x168;
  public static final int ENV_FACTORY = 0x38;
  public static final int ENV_TASK = 0x70;
  public static final int FACTORY_METADATA = 0x8;
  public static final int FACTORY_OBJECTS = 0xA0;
  public static final int FACTORY_BUCKETS = 61;

  /**
   * The VM's own pointer in a compiler's view of a class or method; a handle in that of an object.
   */
  public static final int CI_SUBJECT = 0x10;

  public static final int CI_OBJECT_READS = 0x20;
  public static final int CI_READ_BYTES = 24;
  public static final int CI_READ_VALUE = 8;
  public static final int CI_READ_OFFSET = 16;
  public static final int CI_CLASS_STATE = 0x38;
  public static final int CI_CLASS_IS_SHARED = 0x39;
  public static final int CI_CLASS_FIELDS = 0x68;
  public static final int CI_FIELD_ACCESS = 0x0;
  public static final int CI_FIELD_IS_STABLE = 0x2;
  public static final int CI_FIELD_HOLDER = 0x8;
  public static final int CI_FIELD_DESCRIPTOR = 0x18;
  public static final int CI_FIELD_OFFSET = 0x28;
  public static final int CI_FIELD_IS_CONSTANT = 0x2C;
  public static final int CI_FIELD_BYTES = 0x50;

  public static final int REBUILDER_BYTES = 0x60;
  public static final int REBUILDER_TABLES = 0x8;
  public static final int REBUILDER_TABLE_BYTES = 0x800;
  public static final int REBUILDER_NODE_NEXT = 0x18;
  public static final int REBUILDER_POOL = 0x18;
  public static final int REBUILDER_CAPACITY = 0x38;
  public static final int REBUILDER_START = 0x40;
  public static final int REBUILDER_END = 0x48;
  public static final int REBUILDER_THREAD = 0x50;

  private Unpublished() {}

  /** Throws unless the structures are laid out as these numbers were taken from. */
  static void check() {
    expect("Thread::_osthread", 0x3F8);
    expect("JavaThread::_stack_base", 0x418);
    expect("JavaThread::_terminated", THREAD_TERMINATED);
    expect("JavaThread::_is_disable_suspend", THREAD_HIDES_EVENTS);
    expect("InstanceKlass::_nest_members", 0xF0);
    expect("InstanceKlass::_fieldinfo_stream", 0x1C0);
    expect("MethodData::_arg_returned", 0x88);
    expect("ResolvedMethodEntry::_cpool_index", 0x10);
    expect("ResolvedIndyEntry::_cpool_index", 0xA);
    expect("nmethod::_method", 0x50);
    expect("nmethod::_exception_cache", 0x70);
    expect("nmethod::_entry_offset", 0x98);
    expect("nmethod::_nul_chk_table_offset", 0xC0);
    expect("nmethod::_state", 0xDB);
    expect("CompileTask::_osr_bci", 0x18);
    if (VmTables.sizeOf("JavaThread") != THREAD_BYTES) {
      throw new UnsupportedJvm("its threads have another layout");
    }
    if (VmTables.sizeOf("nmethod") != 0xE0 || VmTables.sizeOf("InstanceKlass") != 0x1D8) {
      throw new UnsupportedJvm("its classes or compiled methods have another layout");
    }
  }

  private static void expect(String field, int offset) {
    if (VmTables.offset(field) != offset) {
      throw new UnsupportedJvm("its " + field + " is not where it is expected");
    }
  }
}
