package fleetwarm.hotspot.jdk;

import java.util.List;

/** All that we rely on in HotSpot 25 for x86-64, and that it neither exports nor publishes. */
public final class Description {
  // How the names of the statics start that hold the VM's entry points for compiled code.
  public static final String RUNTIME_OF_C2 = "_ZN11OptoRuntime";
  public static final String SHARED_RUNTIME = "_ZN13SharedRuntime";
  public static final String STUB_ROUTINES = "_ZN12StubRoutines";

  /** In place of a number that this JDK has no use for. */
  public static final int NO_NUMBER = -1;

  /** In place of a symbol or hook that this JDK lacks. */
  private static final String NONE = "";

  private Description() {}

  /**
   * The offsets and numbers that HotSpot's own tables leave out. A seeder tries them on a probe
   * before it publishes, and instances get entries only from the very same build of the JVM.
   */
  public static final class Unpublished {
    public static final int THREAD_BYTES = 0x8A8;
    public static final int THREAD_TERMINATED = 0x540;
    public static final int THREAD_PARKER = 0x710;

    /**
     * {@code JavaThread::_is_disable_suspend}, one of the flags that stop a thread's JVMTI events.
     */
    public static final int THREAD_HIDES_EVENTS = 0x54C;

    public static final int THREAD_FAILS_UNREPORTED = 0x55C;
    public static final int THREAD_RESOURCE_AREA = 0x400;
    public static final int OPERATION_CALLER = 0x8;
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
    public static final int AGENT_NEXT = 0x10;

    public static final int CLASS_NEST_HOST = 0xF8;
    public static final int CLASS_FIELD_STATUS = 0x1D0;
    public static final int FIELD_FINAL_IS_WRITTEN_LATER = 4;
    public static final int FIELD_INFO_INDEX = 0x0;
    public static final int FIELD_INFO_NAME = 0x4;
    public static final int FIELD_INFO_OFFSET = 0x8;
    public static final int FIELD_INFO_ACCESS = 0xC;
    public static final int FIELD_INFO_BYTES = 0x40;

    public static final int METHOD_QUEUED = 0x80;
    public static final int METHOD_NOT_FOR_C2 = 0x100;
    public static final int METHOD_NOT_FOR_C1 = 0x200;
    public static final int METHOD_IS_STAND_IN = 0x40;
    public static final int CALL_RESOLVED_METHOD = NO_NUMBER;
    public static final int CALL_SELECTED_METHOD = NO_NUMBER;
    public static final int PROFILE_CALLS = 0x90;
    public static final int PROFILE_TURNS = 0x94;

    /**
     * So far behind each of those two is the count from which the JVM's thresholds are reckoned.
     */
    public static final int PROFILE_COUNTER_START = 8;

    /** Where the records of its exception handlers start, among a profile's data. */
    public static final int PROFILE_HANDLERS = 0xCC;

    /** The bits of a record that say that it has seen null, and that its handler was entered. */
    public static final int RECORD_SIGHTINGS = 3;

    /** The cells of a record before its first receiver. The first counts the others. */
    public static final int RECORD_CELLS_BEFORE_ROWS = 1;

    public static final int CODE_SKIPPED_BYTES = 0xA4;

    public static final int CALL_ENTRY_APPENDIX = 8;
    public static final int CALL_ENTRY_FLAGS = 0x15;
    public static final int CALL_ENTRY_HAS_APPENDIX = 8;
    public static final int CALL_ENTRY_BYTECODES = 0x16;
    public static final int DYNAMIC_ENTRY_APPENDIX = 8;

    /** Where the row of a field has its class, and that of a call its method. */
    public static final int MEMBER_ENTRY_TARGET = 0;

    /** The bits of a row's number that are flipped in a dynamic call's operand. */
    public static final int DYNAMIC_INDEX_FLIPS = 0;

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

    public static final int DEPENDENCY_ON_SELECTED_METHOD = 5;
    public static final int DEPENDENCY_KIND_BITS = 0xF;
    public static final int DEPENDENCY_LEAVES_OUT_CONTEXT = 0x10;

    public static final int DEOPTIMIZATION_SCOPE_BYTES = 64;
    public static final int INTERPRETER_FRAME_WORDS = 11;
    public static final int CODE_HANDLER_BYTES = 12;
    public static final int OPCODE_INVOKEHANDLE = 233;
    public static final int OPCODES = 239;
    public static final int MATCHER_NEVER_INLINES = 1;
    public static final int HANDLE_OF_LIST_BYTES = 128;
    public static final int PROFILE_VIEW_RECORD = 8;

    public static final int FLAG_IS_BOOL = 0;
    public static final int FLAG_IS_UINT = 2;
    public static final int FLAG_IS_DOUBLE = 7;
    public static final int FLAG_ORIGIN = 0xF;
    public static final int FLAG_IS_ERGONOMIC = 5;
    public static final int FLAG_WAS_GIVEN = 0x20000;

    // For heap.so.
    public static final int THREAD_OF_JAVA = 2;
    public static final int VIRTUAL_CREATE_HEAP = 48;
    public static final int VIRTUAL_POOL_USAGE = 32;
    public static final int VIRTUAL_HEAP_USAGE = 224;
    public static final int USAGE_USED = 8;
    public static final int USAGE_COMMITTED = 16;
    public static final int USAGE_LIMIT = 24;
    public static final int POOL_LIMIT = 32;
    public static final int POOL_PEAK = 96;
    public static final int POOL_AFTER_COLLECTION = 128;

    public static final int QUEUE_FIRST = 8;
    public static final int QUEUE_SIZE = 0x20;
    public static final int COUNTERS_HIGHEST_LEVEL = 0x3C;
    public static final int COMPILER_THREAD_ENV = 0x8B0;
    public static final int COMPILER_THREAD_QUEUE = 0x8C8;
    public static final int TASK_IS_AWAITED = 0x1E;
    public static final int DIRECTIVE_EXCLUDE = 0xE4;

    public static final int DIRECTIVE_INLINE_MATCHERS = 0;

    public static final int BARRIERS_OF_CODE = 0x30;
    public static final int GENERATION_PHASE = 0xB50;
    public static final int PHASE_OF_MARKING = 0;
    public static final int WATERMARK_OF_COLLECTOR = 0;

    /** The low bits of a JNI handle tell its kind. A local one has none. */
    public static final int HANDLE_KIND = 3;

    public static final int HANDLE_IS_GLOBAL = 2;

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
    public static final int KIT_STACK_DEPTH = 0x50;
    public static final int KIT_MAP = 0x28;
    public static final int KIT_VALUES = 0x20;
    public static final int KIT_INTRINSIC = 0x58;
    public static final int INTRINSIC_METHOD = 0x8;
    public static final int PREDICTED_CALL_IF_MISSED = 0x18;
    public static final int STATE_CALLER = 0x0;
    public static final int STATE_BCI = 0x24;
    public static final int STATE_METHOD = 0x30;
    public static final int VIRTUAL_BOTTOM_TYPE = 0x28;
    public static final int TYPE_CLASS = 0x38;
    public static final int C1_PARSED_SCOPE = 0x10;
    public static final int C1_SCOPE_CALLER = 0x8;
    public static final int C1_SCOPE_METHOD = 0x18;
    public static final int MAP_STATE = 0x38;
    public static final int STATE_REDOES = 0x28;
    public static final int STATE_STACK_START = 0x10;
    public static final int STATE_STACK_DEPTH = 0x20;
    public static final int NODE_INPUTS = 0x8;
    public static final int NODE_FLAGS = 0x30;
    public static final int NODE_IS_CONSTANT = 0x10;
    public static final int MACH_NODE_OPERANDS = 0x38;
    public static final int TYPE_CONSTANT = 0x30;
    public static final int NARROW_TYPE_POINTER = 0x18;

    /** Of a {@code StringConcat}. */
    public static final int CHAIN_OPERANDS = 0x20;

    public static final int CHAIN_MODES = 0x28;
    public static final int COMPILE_ENV = 0x168;
    public static final int COMPILE_TRAPS = 0x94;
    public static final int ENV_FACTORY = 0x38;
    public static final int ENV_TASK = 0x70;
    public static final int ENV_LISTS_INLINED = NO_NUMBER;
    public static final int FACTORY_METADATA = 0x8;
    public static final int FACTORY_OBJECTS = 0xA0;
    public static final int FACTORY_BUCKETS = 61;

    /**
     * The VM's own pointer in a compiler's view of a class or method; a handle in that of an
     * object.
     */
    public static final int CI_SUBJECT = 0x10;

    public static final int CI_OBJECT_READS = 0x20;
    public static final int CI_READ_BYTES = 24;
    public static final int CI_READ_VALUE = 8;
    public static final int CI_READ_OFFSET = 16;
    public static final int CI_CLASS_STATE = 0x38;
    public static final int CI_CLASS_IS_SHARED = 0x39;
    public static final int CI_CLASS_FIELDS = 0x68;
    public static final int CI_CLASS_INTERFACES = 0x80;
    public static final int CI_METHOD_HOLDER = 0x28;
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
  }

  /** Where the JDKs are made differently, and one reader serves both makes. */
  public static final class Make {
    /** The flags that we know and that this JDK lacks, each between spaces. They count as off. */
    public static final String LACKS_FLAGS = "";

    /** Whether the rows for fields and for calls are one table, right behind the pool's cache. */
    public static final boolean HAS_ONE_TABLE_OF_MEMBERS = false;

    /** Whether C2 lists an inlined method only for an agent that may redefine it. */
    public static final boolean LISTS_INLINED_ON_REQUEST = false;

    /** Whether C2 optimizes G1's barriers with the rest, so that they have no fixed form. */
    public static final boolean OPTIMIZES_BARRIERS = false;

    /** Whether C2 writes the address of a stub that it calls with no relocation. */
    public static final boolean CALLS_STUBS_UNMARKED = false;

    /** Whether a request to a compiler has the method that became hot as its fourth argument. */
    public static final boolean REQUESTS_NAME_HOT_METHOD = false;

    /** Whether a lack of memory in a request to C2 sets off no {@code ExitOnOutOfMemoryError}. */
    public static final boolean REQUESTS_FAIL_UNREPORTED = true;

    /** Whether C2 folds a class's modifiers from the VM's own record, and so does not note it. */
    public static final boolean FOLDS_MODIFIERS_UNSEEN = false;

    public static final boolean HAS_SECURITY_MANAGER = false;

    /**
     * Whether a concatenation binds its length to a handle, and a switch the numbers of its cases.
     */
    public static final boolean SITES_BIND_NUMBERS = false;

    /** How often {@code sun.misc.Unsafe} asks where a static of its own lies. */
    public static final int QUESTIONS_OF_UNSAFE = 1;

    /** Whether a stub that copies arrays has another name where there is AVX-512. */
    public static final boolean NAMES_COPIERS_BY_PROCESSOR = false;

    /** Whether the VM deoptimizes a frame before it can handle the failure of an allocation. */
    public static final boolean LEAVES_CODE_IF_ALLOCATION_FAILS = false;

    public static final boolean HAS_KNOWN_ZGC = true;

    /** Whether a pass over all methods has a marking that is under way keep their classes. */
    public static final boolean WALKS_KEEP_CLASSES = false;

    /** The field of a cleaner whose object is its lock. */
    public static final String LIST_OF_CLEANER = "activeList";

    /** Whether the launcher notes the kind of {@code main} as a number, with 0 for the usual. */
    public static final boolean NUMBERS_KINDS_OF_MAIN = false;

    /** Lines of classes that our threads may need in this JDK alone. */
    public static final String MORE_CLASSES =
        "jdk.internal.classfile.impl.AbstractPoolEntry$InterfaceMethodRefEntryImpl";

    /** Whether its interpreter throws by itself where an interface's method is missing. */
    public static final boolean INTERPRETER_SKIPS_STAND_INS = false;

    /** How much of an open jar's end record the JDK keeps in one array with its index. */
    public static final int BYTES_AFTER_INDEX_OF_JAR = 0;

    private Make() {}
  }

  /** The fields that we ask HotSpot's tables for by their names in JDK 25. */
  public static final class Published {
    private Published() {}

    /** This JDK's name for one that its tables lack. */
    public static String renamed(String field) {
      return field;
    }

    /** The offset of one that they have under no name, or -1. */
    public static int offsetOf(String field) {
      return -1;
    }
  }

  /** What HotSpot's tables say in a JVM for which the {@link Unpublished} numbers hold. */
  public static final class Neighbours {
    private Neighbours() {}

    /** Pairs of a field and its offset, or of a type and its size. */
    public static Object[] all() {
      return new Object[] {
        "Thread::_osthread", 0x3F8,
        "JavaThread::_stack_base", 0x418,
        "JavaThread::_terminated", Unpublished.THREAD_TERMINATED,
        "JavaThread::_is_disable_suspend", Unpublished.THREAD_HIDES_EVENTS,
        "InstanceKlass::_nest_members", 0xF0,
        "InstanceKlass::_fieldinfo_stream", 0x1C0,
        "MethodData::_arg_returned", 0x88,
        "MethodData::_tenure_traps", 0xA0,
        "MethodData::_data[0]", 0xD0,
        "ResolvedMethodEntry::_cpool_index", 0x10,
        "ResolvedIndyEntry::_cpool_index", 0xA,
        "nmethod::_method", 0x50,
        "nmethod::_exception_cache", 0x70,
        "nmethod::_entry_offset", 0x98,
        "nmethod::_nul_chk_table_offset", 0xC0,
        "nmethod::_state", 0xDB,
        "CompileTask::_osr_bci", 0x18,
        "JavaThread", Unpublished.THREAD_BYTES,
        "nmethod", 0xE0,
        "InstanceKlass", 0x1D8,
      };
    }
  }

  /** With the symbols that not every JDK has. */
  public static final class Unexported extends CommonSymbols {
    public static final String ALLOCATE_HEAP =
        "_Z12AllocateHeapm6MemTagN17AllocFailStrategy13AllocFailEnumE";
    public static final String BUFFER_BLOB_CREATE = "_ZN10BufferBlob6createEPKcj";
    public static final String METASPACE_GLOBAL_INITIALIZE = "_ZN9Metaspace17global_initializeEv";
    public static final String CLASS_POINTERS_INITIALIZE =
        "_ZN23CompressedKlassPointers10initializeEPhm";
    public static final String CLASS_POINTERS_INITIALIZE_AS_GIVEN =
        "_ZN23CompressedKlassPointers29initialize_for_given_encodingEPhmS0_i";
    public static final String CLASS_POINTERS_BASE = "_ZN23CompressedKlassPointers5_baseE";
    public static final String CHUNK_NEXT_CHOP = "_ZN5Chunk9next_chopEPS_";
    public static final String CI_CALL_TRANSLATE = NONE;
    public static final String CI_CALL_VTABLE = NONE;
    public static final String CI_CAST_TRANSLATE = NONE;
    public static final String CI_CAST_VTABLE = NONE;
    public static final String CI_TYPED_CALL_TRANSLATE = NONE;
    public static final String CI_TYPED_CALL_VTABLE = NONE;
    public static final String CODE_CACHE_ALLOCATE = "_ZN9CodeCache8allocateEj12CodeBlobTypebS0_";
    public static final String CODE_CACHE_NMETHODS_DO =
        "_ZN9CodeCache11nmethods_doEP14NMethodClosure";
    public static final String COMPILE_BROKER_COMPILE_METHOD =
        "_ZN13CompileBroker14compile_methodERK12methodHandleiiiN11CompileTask13CompileReasonEP10JavaThread";
    public static final String DEOPTIMIZATION_SCOPE_MARK =
        "_ZN19DeoptimizationScope4markEP7nmethodb";

    public static final String EXCEPTIONS_THROW_MSG = NONE;
    public static final String LINK_RESOLVER_THROW_ABSTRACT_METHOD_ERROR = NONE;
    public static final String METHOD_SET_CODE = "_ZN6Method8set_codeERK12methodHandleP7nmethod";
    public static final String NMETHOD_MAKE_NOT_USED = NONE;
    public static final String NMETHOD_TRY_TRANSITION = "_ZN7nmethod14try_transitionEa";
    public static final String NMETHOD_VTABLE = NONE;
    public static final String N_METHOD_STATE_LOCK = "NMethodState_lock";
    public static final String SERIAL_HEAP_REGISTER_NMETHOD =
        "_ZN10SerialHeap16register_nmethodEP7nmethod";
    public static final String STUB_ROUTINES_ARRAY_PARTITION =
        "_ZN12StubRoutines16_array_partitionE";
    public static final String STUB_ROUTINES_ARRAY_SORT = "_ZN12StubRoutines11_array_sortE";
    public static final String STUB_ROUTINES_THROW_DELAYED_OVERFLOW = NONE;
    public static final String SYSTEM_DICTIONARY_FIND_INSTANCE_KLASS =
        "_ZN16SystemDictionary19find_instance_klassEP6ThreadP6Symbol6Handle";
    public static final String SYSTEM_DICTIONARY_FIND_INSTANCE_OR_ARRAY_KLASS =
        "_ZN16SystemDictionary28find_instance_or_array_klassEP6ThreadP6Symbol6Handle";
    public static final String TENURED_GENERATION_POOL_GET_MEMORY_USAGE =
        "_ZN21TenuredGenerationPool16get_memory_usageEv";
    public static final String VM_PARALLEL_COLLECT_DOIT =
        "_ZN31VM_ParallelCollectForAllocation4doitEv";
    public static final String VM_PARALLEL_COLLECT_VTABLE = "_ZTV31VM_ParallelCollectForAllocation";

    private Unexported() {}
  }

  /** With the hooks that differ between JDKs. */
  public static final class Hook extends CommonHooks {
    public static final String REMOVABLE_OBJECT =
        "_ZN16PhaseMacroExpand24can_eliminate_allocationEP12PhaseIterGVNP12AllocateNodeP13GrowableArrayIP13SafePointNodeE"
            + " _ZN16PhaseMacroExpand23eliminate_allocate_nodeE"
            + " _ZNK15ConnectionGraph27can_reduce_phi_check_inputsE"
            + " <_ZNK15ConnectionGraph14can_reduce_phiE";
    public static final String COUNTER_OVERFLOW =
        "_ZN17CompilationPolicy5eventERK12methodHandleS2_ii9CompLevelP7nmethodP10JavaThread"
            + " _ZN18InterpreterRuntime32frequency_counter_overflow_inner"
            + " <_ZN18InterpreterRuntime26frequency_counter_overflowE";
    public static final String POLICY_REQUEST =
        Unexported.COMPILE_BROKER_COMPILE_METHOD
            + " _ZN17CompilationPolicy7compileE"
            + " <_ZN17CompilationPolicy23method_invocation_event"
            + " <_ZN17CompilationPolicy24method_back_branch_event"
            + " <_ZN17CompilationPolicy5eventE"
            + " _ZN17CompilationPolicy19compile_if_required"
            + " _ZN17CompilationPolicy19maybe_compile_early";
    public static final String TRAINING =
        "_ZN18MethodTrainingData4makeERK12methodHandlebb _ZN17CompilationPolicy";
    public static final String MEMORY_OF_LOAD =
        "_ZN7Compile15find_alias_typeEPK7TypePtrbP7ciField"
            + " _ZN8PhaseCFG28raise_above_anti_dependencesE";
    public static final String LOAD_OF_VECTOR_LOOP =
        "_ZN14LoadVectorNode4makeEiP4NodeS1_S1_PK7TypePtrj9BasicTypeN8LoadNode17ControlDependencyE"
            + " _ZNK24VTransformLoadVectorNode5applyE";
    public static final String STORE_OF_VECTOR_LOOP =
        "_ZN15StoreVectorNode4makeEiP4NodeS1_S1_PK7TypePtrS1_j"
            + " _ZNK25VTransformStoreVectorNode5applyE";
    public static final String UNLINKING =
        "_ZN6Method11unlink_codeEP7nmethod"
            + " _ZN7nmethod16make_not_entrantE"
            + " _ZN7nmethod6unlinkE"
            + " <_ZN7nmethod12do_unloadingE";
    public static final String DISPLACEMENT =
        Unexported.NMETHOD_MAKE_NOT_ENTRANT + " _ZN5ciEnv15register_method";
    public static final String CLASS_BASE_UNSIGNED =
        "_ZN9Assembler4movlE8Registeri"
            + " _ZN14MacroAssembler21decode_klass_not_null"
            + " <_ZN14MacroAssembler10load_klassE"
            + " _ZN14MacroAssembler21encode_klass_not_null"
            + " <_ZN14MacroAssembler11store_klassE"
            + " _ZN14MacroAssembler30decode_and_move_klass_not_null"
            + " _ZN14MacroAssembler30encode_and_move_klass_not_null";
    public static final String CLASS_BASE_SIGNED =
        "_ZN9Assembler4movqE8Registeri"
            + " _ZN14MacroAssembler21decode_klass_not_null"
            + " <_ZN14MacroAssembler10load_klassE"
            + " _ZN14MacroAssembler21encode_klass_not_null"
            + " <_ZN14MacroAssembler11store_klassE"
            + " _ZN14MacroAssembler30decode_and_move_klass_not_null"
            + " _ZN14MacroAssembler30encode_and_move_klass_not_null";
    public static final String PROTOTYPE_HEADER =
        "_ZN7ciKlass16prototype_headerEv" + " _ZNK8LoadNode5ValueE";
    public static final String HEAT_OF_FAULT =
        Unexported.COMPILE_TOO_MANY_TRAPS
            + " _ZN8GraphKit20is_builtin_throw_hotE"
            + " <_ZN8GraphKit13builtin_throwE"
            + " _ZN8GraphKit20is_builtin_throw_hotE"
            + " <_ZN8GraphKit28builtin_throw_too_many_traps";
    // The caller of these three decides whether a fault's trap leaves the code in place for good.
    public static final String JUDGED_TRACE =
        "_ZNK8ciMethod20can_omit_stack_traceEv"
            + " _ZN8GraphKit28builtin_throw_too_many_traps"
            + " <_ZN8GraphKit13builtin_throwE";
    public static final String JUDGED_INSTRUCTION =
        "_ZN12ciMethodData18trap_recompiled_atEP11ProfileData"
            + " _ZN8GraphKit28builtin_throw_too_many_traps"
            + " <_ZN8GraphKit13builtin_throwE";
    public static final String JUDGED_TRAPS =
        "_ZN7Compile14too_many_trapsEN14Deoptimization11DeoptReasonEP12ciMethodData"
            + " _ZN8GraphKit28builtin_throw_too_many_traps"
            + " <_ZN8GraphKit13builtin_throwE";
    public static final String MEMORY_OF_SCOPES =
        "_ZN2os6mallocEm6MemTag" + " _ZN7nmethod11new_nmethod";
    public static final String NEW_CODE =
        Unexported.NMETHOD_FINALIZE_RELOCATIONS
            + " _ZN7nmethod9post_init"
            + " <_ZN7nmethodC1EP6Method12CompilerTypeiiiiiPh"
            + " <_ZN7nmethod11new_nmethod";
    public static final String QUEUED_COMPILE =
        "_ZN13CompileBroker19compile_method_baseERK12methodHandleiiiN11CompileTask13CompileReasonEbP6Thread"
            + " _ZN13CompileBroker14compile_methodE";
    public static final String REPORT_OF_C1 =
        "_ZN17CompilationPolicy5eventERK12methodHandleS2_ii9CompLevelP7nmethodP10JavaThread"
            + " _ZN8Runtime116counter_overflowE";
    public static final String RECEIVER_PROFILE =
        "_ZN18ciReceiverTypeData28translate_receiver_data_fromEPK11ProfileData"
            + " _ZN18ciReceiverTypeData14translate_from"
            + " _ZN17ciVirtualCallData14translate_from"
            + " _ZN21ciVirtualCallTypeData14translate_from";

    private Hook() {}
  }
}
