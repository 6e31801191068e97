package fleetwarm.hotspot.jdk;

import java.util.List;

/**
 * All that we rely on in HotSpot 21 for x86-64, and that it neither exports nor publishes. That of
 * JDK 25 says what each line means.
 */
public final class Description {
  public static final String RUNTIME_OF_C2 = "_ZN11OptoRuntime";
  public static final String SHARED_RUNTIME = "_ZN13SharedRuntime";
  public static final String STUB_ROUTINES = "_ZN12StubRoutines";

  public static final int NO_NUMBER = -1;

  /** In place of a symbol or hook that this JDK lacks. */
  private static final String NONE = "";

  private Description() {}

  /** Offsets and numbers. */
  public static final class Unpublished {
    public static final int THREAD_BYTES = 0x700;
    public static final int THREAD_TERMINATED = 0x470;
    public static final int THREAD_PARKER = 0x618;

    /** {@code JavaThread::_is_in_tmp_VTMS_transition}. */
    public static final int THREAD_HIDES_EVENTS = 0x47C;

    public static final int THREAD_FAILS_UNREPORTED = 0x48A;
    public static final int THREAD_RESOURCE_AREA = 0x320;
    public static final int OPERATION_CALLER = 0x8;
    public static final int ARENA_SIZE = 0x28;
    public static final int ARENA_CHUNK = 0x10;
    public static final int ARENA_TOP = 0x18;
    public static final int ARENA_END = 0x20;
    public static final int HANDLE_MARK_BYTES = 0x40;

    public static final int HANDLE_LIST = 0x10;

    public static final int THREAD_DEOPTIMIZES_OBJECTS = 8;

    public static final int AGENT_NEXT = 0x10;

    public static final int CLASS_NEST_HOST = 0xF8;
    public static final int CLASS_FIELD_STATUS = 0x1C8;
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
    public static final int CALL_RESOLVED_METHOD = 0x8;
    public static final int CALL_SELECTED_METHOD = 0x18;
    public static final int PROFILE_CALLS = 0xF4;
    public static final int PROFILE_TURNS = 0xF8;

    public static final int PROFILE_COUNTER_START = 8;

    public static final int PROFILE_HANDLERS = NO_NUMBER;

    public static final int RECORD_SIGHTINGS = 1;

    public static final int RECORD_CELLS_BEFORE_ROWS = 2;

    public static final int CODE_SKIPPED_BYTES = 0x150;

    public static final int CALL_ENTRY_APPENDIX = 0x10;
    public static final int CALL_ENTRY_FLAGS = 0x1B;
    public static final int CALL_ENTRY_HAS_APPENDIX = 1;
    public static final int CALL_ENTRY_BYTECODES = 2;
    public static final int DYNAMIC_ENTRY_APPENDIX = 8;

    public static final int MEMBER_ENTRY_TARGET = 8;

    public static final int DYNAMIC_INDEX_FLIPS = 0xFFFF;

    public static final int CODE_BLOCK_END = 0x20;
    public static final int CODE_RELOCATIONS = 0x28;
    public static final int CODE_RELOCATIONS_END = 0x30;
    public static final int CODE_PROCESS_FIELDS = 0x70;
    public static final int CODE_GC_EPOCH = 0xC0;
    public static final int CODE_PC_CACHE = 0x90;
    public static final int CODE_PC_CACHE_ROWS = 4;

    // Only an image's header has these two, in place of that cache.
    public static final int CODE_OOPS_SIZE = 0x90;
    public static final int CODE_METADATA_SIZE = 0x92;

    public static final int CODE_UNLOADING_STATE = 0x149;
    public static final int CODE_FLAGS = 0x68;

    public static final List<Integer> CODE_GAPS = List.of();

    public static final int CODE_FLAGS_OF_COMPILER = 0xF;

    public static final int CODE_HAS_UNSAFE_ACCESS = 1;
    public static final int CODE_HAS_WIDE_VECTORS = 4;
    public static final int CODE_HEAP_NOT_PROFILED = 0;
    public static final int CODE_HEAP_PROFILED = 1;
    public static final int CODE_HEAP_ANY = 3;
    public static final int MEMORY_TAG_CODE = 4;
    public static final int REASON_NOT_USED = NO_NUMBER;

    public static final int CHANGE_NOT_USED = NO_NUMBER;

    public static final int REASON_FOR_GOOD = 5;

    public static final int DEPENDENCY_STREAM_BYTES = 0x40;
    public static final int DEPENDENCY_STREAM_BUFFER = 0x10;
    public static final int DEPENDENCY_STREAM_KIND = 0x20;
    public static final int DEPENDENCY_ON_BYTECODE = 1;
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
    public static final int VIRTUAL_HEAP_USAGE = 248;
    public static final int USAGE_USED = 8;
    public static final int USAGE_COMMITTED = 16;
    public static final int USAGE_LIMIT = 24;
    public static final int POOL_LIMIT = 32;
    public static final int POOL_PEAK = 96;
    public static final int POOL_AFTER_COLLECTION = 128;

    public static final int QUEUE_FIRST = 8;
    public static final int QUEUE_SIZE = 0x20;
    public static final int COUNTERS_HIGHEST_LEVEL = 0x2C;
    public static final int COMPILER_THREAD_ENV = 0x708;
    public static final int COMPILER_THREAD_QUEUE = 0x720;
    public static final int TASK_IS_AWAITED = 0x26;

    /** It moves between updates. */
    public static final int DIRECTIVE_EXCLUDE = NO_NUMBER;

    public static final int DIRECTIVE_INLINE_MATCHERS = 0;

    public static final int BARRIERS_OF_CODE = 0x30;
    public static final int GENERATION_PHASE = 0xC90;
    public static final int PHASE_OF_MARKING = 0;
    public static final int WATERMARK_OF_COLLECTOR = 0;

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

    public static final int CHAIN_OPERANDS = 0x20;

    public static final int CHAIN_MODES = 0x28;
    public static final int COMPILE_ENV = 0x168;
    public static final int COMPILE_TRAPS = 0x8C;
    public static final int ENV_FACTORY = 0x38;
    public static final int ENV_TASK = 0x70;
    public static final int ENV_LISTS_INLINED = 0xA0;
    public static final int FACTORY_METADATA = 0x8;
    public static final int FACTORY_OBJECTS = 0xA0;
    public static final int FACTORY_BUCKETS = 61;

    public static final int CI_SUBJECT = 0x10;

    public static final int CI_OBJECT_READS = 0x20;
    public static final int CI_READ_BYTES = 24;
    public static final int CI_READ_VALUE = 8;
    public static final int CI_READ_OFFSET = 16;
    public static final int CI_CLASS_STATE = 0x40;
    public static final int CI_CLASS_IS_SHARED = 0x41;
    public static final int CI_CLASS_FIELDS = 0x70;
    public static final int CI_CLASS_INTERFACES = 0x88;
    public static final int CI_METHOD_HOLDER = 0x28;
    public static final int CI_FIELD_ACCESS = 0x0;
    public static final int CI_FIELD_IS_STABLE = 0x4;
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

  /** How it is made. */
  public static final class Make {
    public static final String LACKS_FLAGS =
        " UseCompactObjectHeaders UseObjectMonitorTable AlwaysRecordEvolDependencies AOTCache UseAPX ";
    public static final boolean HAS_ONE_TABLE_OF_MEMBERS = true;
    public static final boolean LISTS_INLINED_ON_REQUEST = true;
    public static final boolean OPTIMIZES_BARRIERS = true;
    public static final boolean CALLS_STUBS_UNMARKED = true;
    public static final boolean REQUESTS_NAME_HOT_METHOD = true;
    public static final boolean REQUESTS_FAIL_UNREPORTED = false;
    public static final boolean FOLDS_MODIFIERS_UNSEEN = true;
    public static final boolean NUMBERS_KINDS_OF_MAIN = true;
    public static final boolean WALKS_KEEP_CLASSES = true;
    public static final String LIST_OF_CLEANER = "phantomCleanableList";
    public static final boolean HAS_KNOWN_ZGC = false;
    public static final boolean LEAVES_CODE_IF_ALLOCATION_FAILS = true;
    public static final boolean HAS_SECURITY_MANAGER = true;

    public static final boolean SITES_BIND_NUMBERS = true;
    public static final int QUESTIONS_OF_UNSAFE = 0;
    public static final boolean NAMES_COPIERS_BY_PROCESSOR = true;
    public static final String MORE_CLASSES = "";

    public static final boolean INTERPRETER_SKIPS_STAND_INS = true;

    public static final int BYTES_AFTER_INDEX_OF_JAR = 22;

    private Make() {}
  }

  /** The fields that JDK 25 publishes, and this one does under another name or not at all. */
  public static final class Published {
    private Published() {}

    public static String renamed(String field) {
      return switch (field) {
        case "CompressedOops::_base",
            "CompressedOops::_shift",
            "CompressedOops::_use_implicit_null_checks" ->
            field.replace("::", "::_narrow_oop.");
        case "CompressedKlassPointers::_base", "CompressedKlassPointers::_shift" ->
            field.replace("::", "::_narrow_klass.");
        case "G1HeapRegion::LogOfHRGrainBytes" -> "HeapRegion::LogOfHRGrainBytes";
        case "Thread::_osthread" -> "JavaThread::_osthread";
        case "Thread::_poll_data" -> "JavaThread::_poll_data";
        case "VM_Version::_features" -> "Abstract_VM_Version::_features";
        default -> field;
      };
    }

    public static int offsetOf(String field) {
      return switch (field) {
        // The VM's own flags are the top byte of a class's access flags.
        case "Klass::_misc_flags._flags" -> Neighbours.CLASS_ACCESS + 3;
        case "Klass::_hash_slot" -> 0xA8;
        case "InstanceKlass::_nest_members" -> 0xF0;
        case "InstanceKlass::_nest_host_index" -> 0x128;
        default -> -1;
      };
    }
  }

  /** What its tables say next to the unpublished numbers. */
  public static final class Neighbours {
    private static final int CLASS_ACCESS = 0xB0;

    private Neighbours() {}

    public static Object[] all() {
      return new Object[] {
        "JavaThread::_osthread", 0x318,
        "JavaThread::_stack_base", 0x338,
        "JavaThread::_terminated", Unpublished.THREAD_TERMINATED,
        "JavaThread::_is_in_tmp_VTMS_transition", Unpublished.THREAD_HIDES_EVENTS,
        "Klass::_access_flags", CLASS_ACCESS,
        "InstanceKlass::_inner_classes", 0xE8,
        "InstanceKlass::_fieldinfo_stream", 0x1C0,
        "MethodData::_arg_returned", 0xE8,
        "MethodData::_tenure_traps", 0x104,
        "MethodData::_data[0]", 0x130,
        "ConstantPoolCacheEntry::_f1", Unpublished.MEMBER_ENTRY_TARGET,
        "ConstantPoolCacheEntry::_f2", Unpublished.CALL_ENTRY_APPENDIX,
        "ConstantPoolCacheEntry::_flags", 0x18,
        "ResolvedIndyEntry::_cpool_index", 0xA,
        "CompiledMethod::_method", Unpublished.CODE_PROCESS_FIELDS,
        "CompiledMethod::_exception_cache", 0xB0,
        "nmethod::_entry_point", 0xD8,
        "nmethod::_nul_chk_table_offset", 0x120,
        "nmethod::_state", 0x14C,
        "CompileTask::_osr_bci", 0x20,
        "JavaThread", Unpublished.THREAD_BYTES,
        "nmethod", 0x158,
        "InstanceKlass", 0x1D0,
      };
    }
  }

  /** With the symbols that not every JDK has. */
  public static final class Unexported extends CommonSymbols {
    public static final String ALLOCATE_HEAP =
        "_Z12AllocateHeapm8MEMFLAGSN17AllocFailStrategy13AllocFailEnumE";
    public static final String BUFFER_BLOB_CREATE = "_ZN10BufferBlob6createEPKci";
    public static final String METASPACE_GLOBAL_INITIALIZE = NONE;
    public static final String CLASS_POINTERS_INITIALIZE = NONE;
    public static final String CLASS_POINTERS_INITIALIZE_AS_GIVEN = NONE;
    public static final String CLASS_POINTERS_BASE = NONE;
    public static final String CHUNK_NEXT_CHOP = "_ZN5Chunk9next_chopEv";
    public static final String CI_CALL_TRANSLATE =
        "_ZN17ciVirtualCallData14translate_fromEPK11ProfileData";
    public static final String CI_CALL_VTABLE = "_ZTV17ciVirtualCallData";
    public static final String CI_CAST_TRANSLATE =
        "_ZN18ciReceiverTypeData14translate_fromEPK11ProfileData";
    public static final String CI_CAST_VTABLE = "_ZTV18ciReceiverTypeData";
    public static final String CI_TYPED_CALL_TRANSLATE =
        "_ZN21ciVirtualCallTypeData14translate_fromEPK11ProfileData";
    public static final String CI_TYPED_CALL_VTABLE = "_ZTV21ciVirtualCallTypeData";
    public static final String CODE_CACHE_ALLOCATE = "_ZN9CodeCache8allocateEi12CodeBlobTypebS0_";
    public static final String CODE_CACHE_NMETHODS_DO = "_ZN9CodeCache8blobs_doEP15CodeBlobClosure";
    public static final String COMPILE_BROKER_COMPILE_METHOD =
        "_ZN13CompileBroker14compile_methodERK12methodHandleiiS2_iN11CompileTask13CompileReasonEP10JavaThread";
    public static final String DEOPTIMIZATION_SCOPE_MARK =
        "_ZN19DeoptimizationScope4markEP14CompiledMethodb";
    public static final String EXCEPTIONS_THROW_MSG =
        "_ZN10Exceptions10_throw_msgEP10JavaThreadPKciP6SymbolS3_";
    public static final String LINK_RESOLVER_THROW_ABSTRACT_METHOD_ERROR =
        "_ZN12LinkResolver27throw_abstract_method_errorERK12methodHandleS2_P5KlassP10JavaThread";
    public static final String METHOD_SET_CODE =
        "_ZN6Method8set_codeERK12methodHandleP14CompiledMethod";
    public static final String NMETHOD_MAKE_NOT_USED = "_ZN7nmethod13make_not_usedEv";
    public static final String NMETHOD_TRY_TRANSITION = "_ZN7nmethod14try_transitionEi";
    public static final String NMETHOD_VTABLE = "_ZTV7nmethod";
    public static final String N_METHOD_STATE_LOCK = "CompiledMethod_lock";
    public static final String SAFEPOINT_BLOB_VTABLE = "_ZTV13SafepointBlob";
    public static final String SERIAL_HEAP_REGISTER_NMETHOD =
        "_ZN16GenCollectedHeap16register_nmethodEP7nmethod";
    public static final String STUB_ROUTINES_ARRAY_PARTITION = NONE;
    public static final String STUB_ROUTINES_ARRAY_SORT = NONE;
    public static final String STUB_ROUTINES_THROW_DELAYED_OVERFLOW =
        "_ZN12StubRoutines39_throw_delayed_StackOverflowError_entryE";
    public static final String SYSTEM_DICTIONARY_FIND_INSTANCE_KLASS =
        "_ZN16SystemDictionary19find_instance_klassEP6ThreadP6Symbol6HandleS4_";
    public static final String SYSTEM_DICTIONARY_FIND_INSTANCE_OR_ARRAY_KLASS =
        "_ZN16SystemDictionary28find_instance_or_array_klassEP6ThreadP6Symbol6HandleS4_";
    public static final String TENURED_GENERATION_POOL_GET_MEMORY_USAGE =
        "_ZN14GenerationPool16get_memory_usageEv";
    public static final String VM_PARALLEL_COLLECT_DOIT =
        "_ZN29VM_ParallelGCFailedAllocation4doitEv";
    public static final String VM_PARALLEL_COLLECT_VTABLE = "_ZTV29VM_ParallelGCFailedAllocation";

    private Unexported() {}
  }

  /** With the hooks that differ between JDKs. */
  public static final class Hook extends CommonHooks {
    public static final String REMOVABLE_OBJECT =
        "_ZN16PhaseMacroExpand24can_eliminate_allocationEP12AllocateNodeR13GrowableArrayIP13SafePointNodeE"
            + " _ZN16PhaseMacroExpand23eliminate_allocate_nodeE";
    public static final String COUNTER_OVERFLOW =
        "_ZN17CompilationPolicy5eventERK12methodHandleS2_ii9CompLevelP14CompiledMethodP10JavaThread"
            + " _ZN18InterpreterRuntime32frequency_counter_overflow_inner"
            + " <_ZN18InterpreterRuntime26frequency_counter_overflowE";
    public static final String POLICY_REQUEST =
        Unexported.COMPILE_BROKER_COMPILE_METHOD
            + " _ZN17CompilationPolicy7compileE"
            + " <_ZN17CompilationPolicy23method_invocation_event"
            + " <_ZN17CompilationPolicy24method_back_branch_event"
            + " <_ZN17CompilationPolicy5eventE"
            + " _ZN17CompilationPolicy19compile_if_required";
    public static final String TRAINING = NONE;
    public static final String MEMORY_OF_LOAD =
        "_ZN7Compile15find_alias_typeEPK7TypePtrbP7ciField"
            + " _ZN8PhaseCFG23insert_anti_dependencesE";
    public static final String LOAD_OF_VECTOR_LOOP =
        "_ZN14LoadVectorNode4makeEiP4NodeS1_S1_PK7TypePtrj9BasicTypeN8LoadNode17ControlDependencyE"
            + " _ZN9SuperWord6outputE";
    public static final String STORE_OF_VECTOR_LOOP =
        "_ZN15StoreVectorNode4makeEiP4NodeS1_S1_PK7TypePtrS1_j" + " _ZN9SuperWord6outputE";
    public static final String UNLINKING =
        "_ZN6Method11unlink_codeEP14CompiledMethod"
            + " _ZN7nmethod16make_not_entrantE"
            + " _ZN7nmethod6unlinkE";
    public static final String DISPLACEMENT = NONE;
    public static final String CLASS_BASE_UNSIGNED = NONE;
    public static final String CLASS_BASE_SIGNED = NONE;
    public static final String PROTOTYPE_HEADER = NONE;
    public static final String HEAT_OF_FAULT =
        Unexported.COMPILE_TOO_MANY_TRAPS
            + " _ZN8GraphKit13builtin_throw"
            + " <_ZN8GraphKit13gen_checkcastE"
            + " <_ZN8GraphKit17null_check_commonE";
    public static final String JUDGED_TRACE = NONE;
    public static final String JUDGED_INSTRUCTION =
        "_ZN12ciMethodData18trap_recompiled_atEP11ProfileData"
            + " _ZN8GraphKit13builtin_throw"
            + " <_ZN8GraphKit13gen_checkcastE"
            + " <_ZN8GraphKit17null_check_commonE";
    public static final String JUDGED_TRAPS =
        "_ZN7Compile14too_many_trapsEN14Deoptimization11DeoptReasonEP12ciMethodData"
            + " _ZN8GraphKit13builtin_throw"
            + " <_ZN8GraphKit13gen_checkcastE"
            + " <_ZN8GraphKit17null_check_commonE";
    public static final String MEMORY_OF_SCOPES =
        Unexported.CODE_CACHE_ALLOCATE + " _ZN7nmethodnwEmii" + " <_ZN7nmethod11new_nmethod";
    public static final String NEW_CODE =
        Unexported.NMETHOD_FINALIZE_RELOCATIONS
            + " _ZN7nmethodC1EP6Method12CompilerTypeiiiP"
            + " <_ZN7nmethod11new_nmethod";
    public static final String QUEUED_COMPILE =
        "_ZN13CompileBroker19compile_method_baseERK12methodHandleiiS2_iN11CompileTask13CompileReasonEbP6Thread"
            + " _ZN13CompileBroker14compile_methodE";
    public static final String REPORT_OF_C1 =
        "_ZN17CompilationPolicy5eventERK12methodHandleS2_ii9CompLevelP14CompiledMethodP10JavaThread"
            + " _ZN8Runtime116counter_overflowE";
    public static final String RECEIVER_PROFILE = NONE;

    /** In one build the host both calls that function, and has inlined its start. */
    public static final String TRAPS_OF_COPY_OF =
        CommonHooks.TRAPS_OF_COPY_OF + " _ZN14LibraryCallKit13try_to_inlineE";

    private Hook() {}
  }
}
