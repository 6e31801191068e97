package fleetwarm.hotspot.jdk;

import java.util.List;

/** All that we rely on in HotSpot 25 for x86-64, and that it neither exports nor publishes. */
public final class Description {
  // How the names of the statics start that hold the VM's entry points for compiled code.
  public static final String RUNTIME_OF_C2 = "_ZN11OptoRuntime";
  public static final String SHARED_RUNTIME = "_ZN13SharedRuntime";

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
    public static final int AGENT_NEXT = 0x10;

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

    /**
     * So far behind each of those two is the count from which the JVM's thresholds are reckoned.
     */
    public static final int PROFILE_COUNTER_START = 8;

    /** Where the records of its exception handlers start, among a profile's data. */
    public static final int PROFILE_HANDLERS = 0xCC;

    /** The bits of a record that say that it has seen null, and that its handler was entered. */
    public static final int RECORD_SIGHTINGS = 3;

    public static final int CODE_SKIPPED_BYTES = 0xA4;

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
    public static final int KIT_MAP = 0x28;
    public static final int MAP_STATE = 0x38;
    public static final int STATE_STACK_START = 0x10;
    public static final int STATE_STACK_DEPTH = 0x20;
    public static final int NODE_INPUTS = 0x8;
    public static final int NODE_FLAGS = 0x30;
    public static final int NODE_IS_CONSTANT = 0x10;
    public static final int TYPE_CONSTANT = 0x30;
    public static final int NARROW_TYPE_POINTER = 0x18;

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

  /** The types of relocations, and how they are packed. */
  public static final class Relocation {
    public static final int NONE = 0;
    public static final int OBJECT = 1;
    public static final int VIRTUAL_CALL = 2;
    public static final int BOUND_CALL = 3;
    public static final int STATIC_CALL = 4;
    public static final int STATIC_STUB = 5;
    public static final int RUNTIME_CALL = 6;
    public static final int EXTERNAL_WORD = 7;
    public static final int INTERNAL_WORD = 8;
    public static final int SECTION_WORD = 9;
    public static final int POLL = 10;
    public static final int POLL_AT_RETURN = 11;
    public static final int METADATA = 12;
    public static final int DATA_PREFIX = 15;
    public static final int NOP_AFTER_CALL = 16;
    public static final int ENTRY_GUARD = 17;

    /** A colour in one of ZGC's barriers, which the collector itself fills in. */
    public static final int BARRIER = 18;

    /** The VM ignores entry guards, so one of this format marks the base of compressed classes. */
    public static final int UNUSED_FORMAT = 7;

    /**
     * A relocation is 16 bits: its type, which operand it is for, and its distance from the last.
     */
    public static final int TYPE_SHIFT = 11;

    public static final int LONG_PREFIX = 1 << 10;

    private Relocation() {}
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

  /**
   * Functions and statics, by their names in the symbol table. In alphabetical order. A star stands
   * for parameters that differ between updates.
   */
  public static final class Unexported {
    public static final String ALLOCATE_HEAP =
        "_Z12AllocateHeapm6MemTagN17AllocFailStrategy13AllocFailEnumE";
    public static final String ARENA_SET_SIZE_IN_BYTES = "_ZN5Arena17set_size_in_bytesEm";
    public static final String ARGUMENTS_MAX_HEAP_FOR_COMPRESSED_OOPS =
        "_ZN9Arguments28max_heap_for_compressed_oopsEv";
    public static final String ASSEMBLER_LOCATE_NEXT_INSTRUCTION =
        "_ZN9Assembler23locate_next_instructionEPh";
    public static final String ASSEMBLER_LOCATE_OPERAND =
        "_ZN9Assembler14locate_operandEPhNS_12WhichOperandE";
    public static final String ASSEMBLER_MOV64 =
        "_ZN9Assembler5mov64E8RegisterlN9relocInfo9relocTypeEi";
    public static final String ASYNC_HANDSHAKE_CLOSURE_IS_ASYNC =
        "_ZN21AsyncHandshakeClosure8is_asyncEv";
    public static final String BARRIER_SET_NMETHOD_DISARM =
        "_ZN17BarrierSetNMethod6disarmEP7nmethod";
    public static final String BUFFER_BLOB_CREATE = "_ZN10BufferBlob6createEPKcj";
    public static final String BYTECODES_JAVA_CODE = "_ZN9Bytecodes10_java_codeE";
    public static final String BYTECODES_LENGTHS = "_ZN9Bytecodes8_lengthsE";
    public static final String C2_COMPILER_VTABLE = "_ZTV10C2Compiler";
    public static final String CHUNK_NEXT_CHOP = "_ZN5Chunk9next_chopEPS_";
    public static final String CI_ENV_COMPILE_ID = "_ZN5ciEnv10compile_idEv";
    public static final String CI_INSTANCE_FIELD_VALUE_BY_OFFSET =
        "_ZN10ciInstance21field_value_by_offsetEi";
    public static final String CI_INSTANCE_KLASS_GET_FIELD_BY_OFFSET =
        "_ZN15ciInstanceKlass19get_field_by_offsetEib";
    public static final String CI_INSTANCE_KLASS_VTABLE = "_ZTV15ciInstanceKlass";
    public static final String CI_KLASS_IS_SUBTYPE_OF = "_ZN7ciKlass13is_subtype_ofEPS_";
    public static final String CI_METHOD_GET_DECLARED_METHOD_HOLDER_AT_BCI =
        "_ZN8ciMethod33get_declared_method_holder_at_bciEi";
    public static final String CI_METHOD_VTABLE = "_ZTV8ciMethod";
    public static final String CI_OBJECT_CHECK_CONSTANT_VALUE_CACHE =
        "_ZN8ciObject26check_constant_value_cacheEi9BasicType";
    public static final String CI_OBJECT_FACTORY_GET = "_ZN15ciObjectFactory3getEP7oopDesc";
    public static final String CI_OBJECT_FACTORY_SHARED_CI_METADATA =
        "_ZN15ciObjectFactory19_shared_ci_metadataE";
    public static final String CI_OBJECT_KLASS = "_ZN8ciObject5klassEv";
    public static final String CI_OBJ_ARRAY_KLASS_VTABLE = "_ZTV15ciObjArrayKlass";
    public static final String CI_TYPE_ARRAY_KLASS_VTABLE = "_ZTV16ciTypeArrayKlass";
    public static final String CLASS_LOADER_DATA_HOLDER = "_ZNK15ClassLoaderData6holderEv";
    public static final String CLASS_LOADER_DATA_IS_PLATFORM_CLASS_LOADER_DATA =
        "_ZNK15ClassLoaderData29is_platform_class_loader_dataEv";
    public static final String CLASS_LOADER_DATA_THE_NULL_CLASS_LOADER_DATA =
        "_ZN15ClassLoaderData27_the_null_class_loader_dataE";
    public static final String CLASS_LOADER_LOADER_DATA_OFFSET =
        "_ZN21java_lang_ClassLoader19_loader_data_offsetE";
    public static final String CODE_CACHE_ALLOCATE = "_ZN9CodeCache8allocateEj12CodeBlobTypebS0_";
    public static final String CODE_CACHE_COMMIT = "_ZN9CodeCache6commitEP8CodeBlob";
    public static final String CODE_CACHE_FIND_BLOB = "_ZN9CodeCache9find_blobEPv";
    public static final String CODE_CACHE_GC_EPOCH = "_ZN9CodeCache8gc_epochEv";
    public static final String CODE_CACHE_GC_ON_ALLOCATION = "_ZN9CodeCache16gc_on_allocationEv";
    public static final String CODE_CACHE_GET_CODE_HEAP =
        "_ZN9CodeCache13get_code_heapE12CodeBlobType";
    public static final String CODE_CACHE_LOCK = "CodeCache_lock";
    public static final String CODE_CACHE_NMETHODS_DO =
        "_ZN9CodeCache11nmethods_doEP14NMethodClosure";
    public static final String CODE_CACHE_UNALLOCATED_CAPACITY =
        "_ZN9CodeCache20unallocated_capacityEv";
    public static final String CODE_CACHE_UNLOADING_CYCLE = "_ZN9CodeCache16_unloading_cycleE";
    public static final String COLLECTED_HEAP_MEMORY_USAGE = "_ZN13CollectedHeap12memory_usageEv";
    public static final String COMPILER_ORACLE_SHOULD_NOT_INLINE =
        "_ZN14CompilerOracle17should_not_inlineERK12methodHandle";
    public static final String COMPILER_THREAD_VTABLE = "_ZTV14CompilerThread";
    public static final String COMPILE_BROKER_ASSIGN_COMPILE_ID =
        "_ZN13CompileBroker17assign_compile_idERK12methodHandlei";
    public static final String COMPILE_BROKER_C1_COMPILE_QUEUE =
        "_ZN13CompileBroker17_c1_compile_queueE";
    public static final String COMPILE_BROKER_C2_COMPILE_QUEUE =
        "_ZN13CompileBroker17_c2_compile_queueE";
    public static final String COMPILE_BROKER_COMPILATION_ID =
        "_ZN13CompileBroker15_compilation_idE";
    public static final String COMPILE_BROKER_COMPILERS = "_ZN13CompileBroker10_compilersE";
    public static final String COMPILE_BROKER_COMPILE_METHOD =
        "_ZN13CompileBroker14compile_methodERK12methodHandleiiiN11CompileTask13CompileReasonEP10JavaThread";
    public static final String COMPILE_BROKER_SHOULD_BLOCK = "_ZN13CompileBroker13_should_blockE";
    public static final String COMPILE_BROKER_SHOULD_COMPILE_NEW_JOBS =
        "_ZN13CompileBroker24_should_compile_new_jobsE";
    public static final String COMPILE_LOCK = "Compile_lock";
    public static final String COMPILE_QUEUE_REMOVE_AND_MARK_STALE =
        "_ZN12CompileQueue21remove_and_mark_staleEP11CompileTask";
    public static final String CONSTANT_POOL_HANDLE_END = "_ZN18constantPoolHandleD1Ev";
    public static final String CONSTANT_POOL_HANDLE_NEW = "_ZN18constantPoolHandleC1ERKS_";
    public static final String CONSTANT_POOL_KLASS_NAME_AT = "_ZNK12ConstantPool13klass_name_atEi";
    public static final String CON_P_NODE_VTABLE = "_ZTV8ConPNode";
    public static final String DATA_LAYOUT_CELL_COUNT = "_ZN10DataLayout10cell_countEv";
    public static final String DEOPTIMIZATION_SCOPE_DEOPTIMIZE_MARKED =
        "_ZN19DeoptimizationScope17deoptimize_markedEv";
    public static final String DEOPTIMIZATION_SCOPE_MARK =
        "_ZN19DeoptimizationScope4markEP7nmethodb";
    public static final String DEOPTIMIZATION_SCOPE_NEW = "_ZN19DeoptimizationScopeC1Ev";
    public static final String DEPENDENCIES_DEP_STREAM_ARGUMENT_OOP =
        "_ZN12Dependencies9DepStream12argument_oopEi";
    public static final String DEPENDENCIES_DEP_STREAM_CHECK_CALL_SITE_DEPENDENCY =
        "_ZN12Dependencies9DepStream26check_call_site_dependencyEP17CallSiteDepChange";
    public static final String DEPENDENCIES_DEP_STREAM_CHECK_NEW_KLASS_DEPENDENCY =
        "_ZN12Dependencies9DepStream26check_new_klass_dependencyEP17NewKlassDepChange";
    public static final String DEPENDENCIES_DEP_STREAM_CONTEXT_TYPE =
        "_ZN12Dependencies9DepStream12context_typeEv";
    public static final String DEPENDENCIES_DEP_STREAM_NEXT = "_ZN12Dependencies9DepStream4nextEv";
    public static final String DIRECTIVES_STACK_GET_DEFAULT_DIRECTIVE =
        "_ZN15DirectivesStack19getDefaultDirectiveEP16AbstractCompiler";
    public static final String DIRECTIVES_STACK_GET_MATCHING_DIRECTIVE =
        "_ZN15DirectivesStack20getMatchingDirectiveERK12methodHandleP16AbstractCompiler";
    public static final String DIRECTIVES_STACK_RELEASE =
        "_ZN15DirectivesStack7releaseEP12DirectiveSet";
    public static final String DIRECTIVE_SET_IS_INTRINSIC_DISABLED =
        "_ZN12DirectiveSet21is_intrinsic_disabledE13vmIntrinsicID";
    public static final String FIELD_CLAZZ_OFFSET = "_ZN23java_lang_reflect_Field13_clazz_offsetE";
    public static final String FIELD_NAME_OFFSET = "_ZN23java_lang_reflect_Field12_name_offsetE";
    public static final String FREE_HEAP = "_Z8FreeHeapPv";
    public static final String G1_ARGUMENTS_CREATE_HEAP = "_ZN11G1Arguments11create_heapEv";
    public static final String G1_COLLECTED_HEAP_COLLECT =
        "_ZN15G1CollectedHeap7collectEN7GCCause5CauseE";
    public static final String G1_COLLECTED_HEAP_MEMORY_USAGE =
        "_ZN15G1CollectedHeap12memory_usageEv";
    public static final String G1_COLLECTED_HEAP_REGISTER_NMETHOD =
        "_ZN15G1CollectedHeap16register_nmethodEP7nmethod";
    public static final String G1_OLD_GEN_POOL_GET_MEMORY_USAGE =
        "_ZN12G1OldGenPool16get_memory_usageEv";
    public static final String GC_CAUSE_TO_STRING = "_ZN7GCCause9to_stringENS_5CauseE";
    public static final String GC_CONFIG_ARGUMENTS = "_ZN8GCConfig10_argumentsE";
    public static final String HANDLE_MARK_END = "_ZN10HandleMarkD1Ev";
    public static final String HANDLE_MARK_INITIALIZE = "_ZN10HandleMark10initializeEP6Thread";
    public static final String HANDSHAKE_CLOSURE_IS_ASYNC_EXCEPTION =
        "_ZN16HandshakeClosure18is_async_exceptionEv";
    public static final String HANDSHAKE_CLOSURE_IS_SUSPEND = "_ZN16HandshakeClosure10is_suspendEv";
    public static final String HANDSHAKE_EXECUTE =
        "_ZN9Handshake7executeEP21AsyncHandshakeClosureP10JavaThread";
    public static final String INLINE_MATCHER_MATCH = "_ZN13InlineMatcher5matchERK12methodHandlei";
    public static final String INSTANCE_KLASS_ADD_DEPENDENT_NMETHOD =
        "_ZN13InstanceKlass21add_dependent_nmethodEP7nmethod";
    public static final String INSTANCE_KLASS_COMPUTE_MODIFIER_FLAGS =
        "_ZNK13InstanceKlass22compute_modifier_flagsEv";
    public static final String INSTANCE_KLASS_FIELD = "_ZNK13InstanceKlass5fieldEi";
    public static final String INSTANCE_KLASS_LINK_CLASS =
        "_ZN13InstanceKlass10link_classEP10JavaThread";
    public static final String INSTANCE_MIRROR_KLASS_OFFSET_OF_STATIC_FIELDS =
        "_ZN19InstanceMirrorKlass24_offset_of_static_fieldsE";
    public static final String JAVA_THREAD_HANDLE_SPECIAL_RUNTIME_EXIT_CONDITION =
        "_ZN10JavaThread37handle_special_runtime_exit_conditionEv";
    public static final String JAVA_THREAD_RESUME = "_ZN10JavaThread11java_resumeE*";
    public static final String JAVA_THREAD_SUSPEND = "_ZN10JavaThread12java_suspendE*";
    public static final String JAVA_THREAD_THREAD_OBJ = "_ZNK10JavaThread9threadObjEv";
    public static final String JAVA_THREAD_VTABLE = "_ZTV10JavaThread";
    public static final String JNI_HANDLES_MAKE_LOCAL = "_ZN10JNIHandles10make_localEP7oopDesc";
    public static final String JNI_HANDLES_RESOLVE_EXTERNAL_GUARD =
        "_ZN10JNIHandles22resolve_external_guardEP8_jobject";
    public static final String JNI_IS_INSTANCE_OF = "jni_IsInstanceOf";
    public static final String JNI_NEW_GLOBAL_REF = "jni_NewGlobalRef";
    public static final String JNI_NEW_OBJECT_ARRAY = "jni_NewObjectArray";
    public static final String JNI_SET_OBJECT_ARRAY_ELEMENT = "jni_SetObjectArrayElement";
    public static final String JVMCI_INT_CONSTANTS =
        "_ZN14JVMCIVMStructs26localHotSpotVMIntConstantsE";
    public static final String JVMCI_STRUCTS = "_ZN14JVMCIVMStructs21localHotSpotVMStructsE";
    public static final String JVMTI_CLASS_FILE_RECONSTITUTER_WRITE_CLASS_FILE_FORMAT =
        "_ZN27JvmtiClassFileReconstituter23write_class_file_formatEv";
    public static final String JVMTI_CONSTANT_POOL_RECONSTITUTER_NEW =
        "_ZN30JvmtiConstantPoolReconstituterC1EP13InstanceKlass";
    public static final String JVMTI_ENV_BASE_HEAD_ENVIRONMENT =
        "_ZN12JvmtiEnvBase17_head_environmentE";
    public static final String JVMTI_EXPORT_CAN_ACCESS_LOCAL_VARIABLES =
        "_ZN11JvmtiExport27_can_access_local_variablesE";
    public static final String JVMTI_EXPORT_CAN_GET_OWNED_MONITOR_INFO =
        "_ZN11JvmtiExport27_can_get_owned_monitor_infoE";
    public static final String JVMTI_EXPORT_CAN_POP_FRAME = "_ZN11JvmtiExport14_can_pop_frameE";
    public static final String JVMTI_EXPORT_CAN_POST_ON_EXCEPTIONS =
        "_ZN11JvmtiExport23_can_post_on_exceptionsE";
    public static final String JVMTI_EXPORT_CAN_WALK_ANY_SPACE =
        "_ZN11JvmtiExport19_can_walk_any_spaceE";
    public static final String JVMTI_EXPORT_REDEFINITION_COUNT =
        "_ZN11JvmtiExport19_redefinition_countE";
    public static final String JVMTI_EXPORT_SHOULD_POST_CLASS_FILE_LOAD_HOOK =
        "_ZN11JvmtiExport33_should_post_class_file_load_hookE";
    public static final String JVMTI_GET_LOADED_CLASSES_GET_LOADED_CLASSES =
        "_ZN21JvmtiGetLoadedClasses16getLoadedClassesEP8JvmtiEnvPiPPP7_jclass";
    public static final String JVM_FREE_MEMORY = "JVM_FreeMemory";
    public static final String JVM_MAX_MEMORY = "JVM_MaxMemory";
    public static final String JVM_TOTAL_MEMORY = "JVM_TotalMemory";
    public static final String LOG_TAG_FROM_STRING = "_ZN6LogTag11from_stringEPKc";
    public static final String LOG_TAG_SET_LIST = "_ZN9LogTagSet5_listE";
    public static final String LOG_TAG_SET_LOG = "_ZN9LogTagSet3logEN8LogLevel4typeEPKc";
    public static final String MAIN_VM = "main_vm";
    public static final String MEMBER_NAME_CLAZZ =
        "_ZN27java_lang_invoke_MemberName5clazzEP7oopDesc";
    public static final String MEMBER_NAME_CLAZZ_OFFSET =
        "_ZN27java_lang_invoke_MemberName13_clazz_offsetE";
    public static final String MEMBER_NAME_FLAGS =
        "_ZN27java_lang_invoke_MemberName5flagsEP7oopDesc";
    public static final String MEMBER_NAME_FLAGS_OFFSET =
        "_ZN27java_lang_invoke_MemberName13_flags_offsetE";
    public static final String MEMBER_NAME_NAME_OFFSET =
        "_ZN27java_lang_invoke_MemberName12_name_offsetE";
    public static final String MEMORY_SERVICE_POOLS_LIST = "_ZN13MemoryService11_pools_listE";
    public static final String METHOD_BUILD_METHOD_COUNTERS =
        "_ZN6Method21build_method_countersEP6ThreadPS_";
    public static final String METHOD_COMPILE_QUEUE_LOCK = "MethodCompileQueue_lock";
    public static final String METHOD_HANDLES_ADD_DEPENDENT_NMETHOD =
        "_ZN13MethodHandles21add_dependent_nmethodEP7oopDescP7nmethod";
    public static final String METHOD_IS_VALID_METHOD = "_ZN6Method15is_valid_methodEPKS_";
    public static final String METHOD_JMETHOD_ID = "_ZN6Method10jmethod_idEv";
    public static final String METHOD_SET_CODE = "_ZN6Method8set_codeERK12methodHandleP7nmethod";
    public static final String METHOD_SET_NATIVE_FUNCTION = "_ZN6Method19set_native_functionEPhb";
    public static final String MHN_METHODS = "_ZL11MHN_methods";
    public static final String MHN_STATIC_FIELD_OFFSET = "MHN_staticFieldOffset";
    public static final String MUTEX_LOCK = "_ZN5Mutex4lockEv";
    public static final String MUTEX_LOCK_WITHOUT_SAFEPOINT_CHECK =
        "_ZN5Mutex28lock_without_safepoint_checkEv";
    public static final String MUTEX_UNLOCK = "_ZN5Mutex6unlockEv";
    public static final String NMETHOD_FINALIZE_RELOCATIONS = "_ZN7nmethod20finalize_relocationsEv";
    public static final String NMETHOD_IS_UNLOADING = "_ZN7nmethod12is_unloadingEv";
    public static final String NMETHOD_MAKE_NOT_ENTRANT = "_ZN7nmethod16make_not_entrantE*";
    public static final String NMETHOD_POST_COMPILED_METHOD_LOAD_EVENT =
        "_ZN7nmethod31post_compiled_method_load_eventEP16JvmtiThreadState";
    public static final String NMETHOD_TRY_TRANSITION = "_ZN7nmethod14try_transitionEa";
    public static final String N_METHOD_STATE_LOCK = "NMethodState_lock";
    public static final String OBJECT_SYNCHRONIZER_CURRENT_THREAD_HOLDS_LOCK =
        "_ZN18ObjectSynchronizer25current_thread_holds_lockEP10JavaThread6Handle";
    public static final String OOP_DESC_OBJ_FIELD_ACQUIRE = "_ZNK7oopDesc17obj_field_acquireEi";
    public static final String OPTO_RUNTIME_SLOW_ARRAYCOPY_JAVA =
        "_ZN11OptoRuntime20_slow_arraycopy_JavaE";
    public static final String OS_CREATE_ATTACHED_THREAD =
        "_ZN2os22create_attached_threadEP10JavaThread";
    public static final String OS_CREATE_THREAD = "_ZN2os13create_threadEP6ThreadNS_10ThreadTypeEm";
    public static final String OS_FREE = "_ZN2os4freeEPv";
    public static final String OS_POSIX_GET_INITIAL_STACK_SIZE =
        "_ZN2os5Posix22get_initial_stack_sizeENS_10ThreadTypeEm";
    public static final String PARALLEL_ARGUMENTS_CREATE_HEAP =
        "_ZN17ParallelArguments11create_heapEv";
    public static final String PARALLEL_SCAVENGE_HEAP_REGISTER_NMETHOD =
        "_ZN20ParallelScavengeHeap16register_nmethodEP7nmethod";
    public static final String PARKER_UNPARK = "_ZN6Parker6unparkEv";
    public static final String PARSE_DO_ONE_BLOCK = "_ZN5Parse12do_one_blockEv";
    public static final String PHASE_STRING_OPTS_COPY_STRING =
        "_ZN15PhaseStringOpts11copy_stringER8GraphKitP4NodeS3_S3_S3_";
    public static final String PHASE_STRING_OPTS_REPLACE_STRING_CONCAT =
        "_ZN15PhaseStringOpts21replace_string_concatEP12StringConcat";
    public static final String POSIX_SIGNALS_HOTSPOT_SIGMASK =
        "_ZN12PosixSignals15hotspot_sigmaskEP6Thread";
    public static final String PS_GENERATION_POOL_GET_MEMORY_USAGE =
        "_ZN16PSGenerationPool16get_memory_usageEv";
    public static final String REFLECTION_VERIFY_CLASS_ACCESS =
        "_ZN10Reflection19verify_class_accessEPK5KlassPK13InstanceKlassb";
    public static final String RESOLVED_METHOD_NAME_VMTARGET_OFFSET =
        "_ZN35java_lang_invoke_ResolvedMethodName16_vmtarget_offsetE";
    public static final String RESOURCE_ALLOCATE_BYTES =
        "_Z23resource_allocate_bytesmN17AllocFailStrategy13AllocFailEnumE";
    public static final String SAFEPOINT_MECHANISM_PROCESS =
        "_ZN18SafepointMechanism7processEP10JavaThreadbb";
    public static final String SERIAL_ARGUMENTS_CREATE_HEAP = "_ZN15SerialArguments11create_heapEv";
    public static final String SERIAL_HEAP_PIN_OBJECT =
        "_ZN10SerialHeap10pin_objectEP10JavaThreadP7oopDesc";
    public static final String SERIAL_HEAP_REGISTER_NMETHOD =
        "_ZN10SerialHeap16register_nmethodEP7nmethod";
    public static final String SHARED_RUNTIME_POLLING_PAGE_RETURN_HANDLER_BLOB =
        "_ZN13SharedRuntime33_polling_page_return_handler_blobE";
    public static final String SHARED_RUNTIME_WIDE_SAFEPOINT_HANDLER_BLOB =
        "_ZN13SharedRuntime44_polling_page_vectors_safepoint_handler_blobE";
    public static final String STACK_WATERMARK_SET_START_PROCESSING =
        "_ZN17StackWatermarkSet16start_processingEP10JavaThread18StackWatermarkKind";
    public static final String STRING_AS_SYMBOL_OR_NULL =
        "_ZN16java_lang_String17as_symbol_or_nullEP7oopDesc";
    public static final String STRING_TABLE_LOOKUP_CHARS = "_ZN11StringTable6lookupEPKti";
    public static final String STRING_TABLE_LOOKUP_SYMBOL = "_ZN11StringTable6lookupEP6Symbol";
    public static final String STRING_UTF8_LENGTH = "_ZN16java_lang_String11utf8_lengthEP7oopDesc";
    public static final String STUB_CODE_DESC_LIST = "_ZN12StubCodeDesc5_listE";
    public static final String STUB_ROUTINES_ARRAY_PARTITION =
        "_ZN12StubRoutines16_array_partitionE";
    public static final String STUB_ROUTINES_ARRAY_SORT = "_ZN12StubRoutines11_array_sortE";
    public static final String STUB_ROUTINES_COMPILER_STUBS_CODE =
        "_ZN12StubRoutines20_compiler_stubs_codeE";
    public static final String STUB_ROUTINES_COUNTER_MODE_AES_CRYPT =
        "_ZN12StubRoutines21_counterMode_AESCryptE";
    public static final String STUB_ROUTINES_GHASH_PROCESS_BLOCKS =
        "_ZN12StubRoutines20_ghash_processBlocksE";
    public static final String STUB_ROUTINES_SHA256_IMPL_COMPRESS_MB =
        "_ZN12StubRoutines22_sha256_implCompressMBE";
    public static final String SYMBOL_DECREMENT_REFCOUNT = "_ZN6Symbol18decrement_refcountEv";
    public static final String SYMBOL_TABLE_LOOKUP_ONLY = "_ZN11SymbolTable11lookup_onlyEPKciRj";
    public static final String SYMBOL_TABLE_NEW_SYMBOL = "_ZN11SymbolTable10new_symbolEPKci";
    public static final String SYSTEM_DICTIONARY_FIND_CONSTRAINED_INSTANCE_OR_ARRAY_KLASS =
        "_ZN16SystemDictionary40find_constrained_instance_or_array_klassEP6ThreadP6Symbol6Handle";
    public static final String SYSTEM_DICTIONARY_FIND_INSTANCE_KLASS =
        "_ZN16SystemDictionary19find_instance_klassEP6ThreadP6Symbol6Handle";
    public static final String SYSTEM_DICTIONARY_FIND_INSTANCE_OR_ARRAY_KLASS =
        "_ZN16SystemDictionary28find_instance_or_array_klassEP6ThreadP6Symbol6Handle";
    public static final String SYSTEM_DICTIONARY_FIND_METHOD_HANDLE_INTRINSIC =
        "_ZN16SystemDictionary28find_method_handle_intrinsicE13vmIntrinsicIDP6SymbolP10JavaThread";
    public static final String SYSTEM_DICTIONARY_METHODS_DO =
        "_ZN16SystemDictionary10methods_doEPFvP6MethodE";
    public static final String TENURED_GENERATION_POOL_GET_MEMORY_USAGE =
        "_ZN21TenuredGenerationPool16get_memory_usageEv";
    public static final String THREADS_LIST_HANDLE_CV_INTERNAL_THREAD_TO_JAVA_THREAD =
        "_ZN17ThreadsListHandle32cv_internal_thread_to_JavaThreadEP8_jobjectPP10JavaThreadPP7oopDesc";
    public static final String THREADS_LIST_HANDLE_END = "_ZN17ThreadsListHandleD1Ev";
    public static final String THREADS_LIST_HANDLE_NEW = "_ZN17ThreadsListHandleC1EP6Thread";
    public static final String THREADS_LOCK = "Threads_lock";
    public static final String THREAD_LOCAL_STORAGE_THREAD = "_ZN18ThreadLocalStorage6threadEv";
    public static final String THREAD_THREAD_GROUP = "_ZN16java_lang_Thread11threadGroupEP7oopDesc";
    public static final String TYPE_INST_PTR_JAVA_MIRROR_TYPE =
        "_ZNK11TypeInstPtr16java_mirror_typeEv";
    public static final String TYPE_INST_PTR_VTABLE = "_ZTV11TypeInstPtr";
    public static final String TYPE_LONG_LONG = "_ZN8TypeLong4LONGE";
    public static final String TYPE_MAKE_CONSTANT_FROM_FIELD =
        "_ZN4Type24make_constant_from_fieldEP7ciFieldP10ciInstance9BasicTypeb";
    public static final String TYPE_NARROW_OOP_VTABLE = "_ZTV13TypeNarrowOop";
    public static final String TYPE_NODE_BOTTOM_TYPE = "_ZNK8TypeNode11bottom_typeEv";
    public static final String UNIVERSE_COLLECTED_HEAP = "_ZN8Universe14_collectedHeapE";
    public static final String UNSAFE_GET_INT = "Unsafe_GetInt";
    public static final String UNSAFE_GET_REFERENCE = "Unsafe_GetReference";
    public static final String UNSAFE_METHODS = "_ZL32jdk_internal_misc_Unsafe_methods";
    public static final String UNSAFE_OBJECT_FIELD_OFFSET1 = "Unsafe_ObjectFieldOffset1";
    public static final String UNSAFE_STATIC_FIELD_OFFSET0 = "Unsafe_StaticFieldOffset0";
    public static final String VM_VERSION_FEATURES_NAMES = "_ZN10VM_Version15_features_namesE";
    public static final String Z_COLLECTED_HEAP_REGISTER_NMETHOD =
        "_ZN14ZCollectedHeap16register_nmethodEP7nmethod";
    public static final String Z_GENERATION_OLD = "_ZN11ZGeneration4_oldE";

    private Unexported() {}
  }

  /**
   * The calls that we redirect. Each is the name of a callee, and then, with a space before each,
   * how the names of its callers start. Each caller must have such a call.
   *
   * <p>A name behind {@code <} is a <em>host</em>: a function in the same source file that calls
   * the names before it, back to the caller. Where a C++ compiler has inlined those, the host has
   * their calls, and we redirect them there. The last host must exist.
   */
  public static final class Hook {
    // For the package install.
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
    public static final String OFFSET_OF_MEMBER =
        "_ZL24find_member_field_offsetP7oopDescbP10JavaThread" + " MHN_staticFieldOffset";
    public static final String OFFSET_OF_STATIC =
        Unexported.INSTANCE_KLASS_FIELD + " Unsafe_StaticFieldOffset0";
    public static final String ID_OF_STATIC =
        "_ZN13InstanceKlass10jni_id_forEi" + " jni_GetStaticFieldID" + " jni_FromReflectedField";
    public static final String FAILED_RESOLUTION =
        "_ZN12ConstantPool24save_and_throw_exceptionERK18constantPoolHandlei11constantTagP10JavaThread"
            + " _ZN12ConstantPool13klass_at_impl"
            + " <_ZN12ConstantPool12klass_ref_atE"
            + " <_ZN12ConstantPool24resolve_constant_at_impl";
    public static final String THREAD_START =
        "_ZN9JavaCalls12call_virtualEP9JavaValue6HandleP5KlassP6SymbolS6_P10JavaThread"
            + " _ZL12thread_entry";
    public static final String THREAD_ATTACH =
        "_ZN10JavaThread18allocate_threadObjE6HandlePKcbPS_" + " attach_current_thread";
    public static final String LINKING =
        "_ZN13InstanceKlass15link_class_implEP10JavaThread"
            + " _ZN13InstanceKlass10link_classE"
            + " _ZN13InstanceKlass15link_class_implE"
            + " _ZN13InstanceKlass15initialize_implE"
            + " <_ZN13InstanceKlass10initializeE";
    public static final String FIRST_CALL =
        Unexported.METHOD_BUILD_METHOD_COUNTERS
            + " _ZN18InterpreterRuntime21build_method_countersE"
            + " _ZN8ciMethod22ensure_method_countersE";
    public static final String UNLINKING =
        "_ZN6Method11unlink_codeEP7nmethod"
            + " _ZN7nmethod16make_not_entrantE"
            + " _ZN7nmethod6unlinkE"
            + " <_ZN7nmethod12do_unloadingE";
    public static final String DISPLACEMENT =
        Unexported.NMETHOD_MAKE_NOT_ENTRANT + " _ZN5ciEnv15register_method";

    // For the package instance.
    public static final String CACHED_CLASS =
        "_ZN22SystemDictionaryShared25find_or_load_shared_classEP6Symbol6HandleP10JavaThread"
            + " JVM_FindLoadedClass";
    public static final String CACHED_LAMBDA =
        "_ZN26LambdaProxyClassDictionary30load_shared_lambda_proxy_classEP13InstanceKlassP6SymbolS3_S3_P6MethodS3_P10JavaThread"
            + " JVM_LookupLambdaProxyClassFromArchive";

    // For the package record.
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
    public static final String CLASS_BASE_WIDE =
        "_ZN9Assembler5mov64E8Registerl"
            + " _ZN14MacroAssembler21decode_klass_not_null"
            + " <_ZN14MacroAssembler10load_klassE"
            + " _ZN14MacroAssembler21encode_klass_not_null"
            + " <_ZN14MacroAssembler11store_klassE"
            + " _ZN14MacroAssembler30decode_and_move_klass_not_null"
            + " _ZN14MacroAssembler30encode_and_move_klass_not_null";
    public static final String CALL_PROFILE =
        "_ZN8ciMethod19call_profile_at_bciEi"
            + " _ZN7Compile14call_generator"
            + " <_ZN5Parse7do_callE";
    public static final String METHOD_SELECTION =
        "_ZN8ciMethod14resolve_invokeEP7ciKlassS1_bb"
            + " _ZN7Compile14call_generator"
            + " <_ZN5Parse7do_callE";
    public static final String UNSAFE_ALLOCATION =
        "_ZN14LibraryCallKit22inline_unsafe_allocateEv"
            + " _ZN14LibraryCallKit13try_to_inlineE"
            + " <_ZN16LibraryIntrinsic8generateE";
    public static final String NEW_ARRAY =
        "_ZN8GraphKit9new_arrayEP4NodeS1_iPS1_b"
            + " _ZN14LibraryCallKit22inline_unsafe_newArrayE"
            + " <_ZN14LibraryCallKit13try_to_inlineE";
    public static final String TRAPS_OF_COPY_OF =
        "_ZN7Compile14too_many_trapsEP8ciMethodiN14Deoptimization11DeoptReasonE"
            + " _ZN14LibraryCallKit19inline_array_copyOfE"
            + " <_ZN14LibraryCallKit13try_to_inlineE";
    public static final String CONSTANT_LONG = "_ZN8TypeLong4makeEl" + " _ZNK8LoadNode5ValueE";
    public static final String PROTOTYPE_HEADER =
        "_ZN7ciKlass16prototype_headerEv" + " _ZNK8LoadNode5ValueE";
    public static final String SIGNATURE_CLASSES =
        "_ZN6Method22load_signature_classesERK12methodHandleP10JavaThread"
            + " _ZN13CompileBroker14compile_methodE";
    public static final String OMITTED_TRACE =
        "_ZNK8ciMethod20can_omit_stack_traceEv"
            + " _ZN8GraphKit13builtin_throw"
            + " <_ZN8GraphKit13gen_checkcastE"
            + " <_ZN8GraphKit17null_check_commonE";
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
    public static final String FIELD_VIEW =
        "_ZN7ciField15initialize_fromEP15fieldDescriptor"
            + " _ZN7ciFieldC1EP15ciInstanceKlass"
            + " _ZN7ciFieldC1EP15fieldDescriptor";
    public static final String MEMORY_OF_MAPS =
        Unexported.ALLOCATE_HEAP
            + " _ZN22ImmutableOopMapBuilder5build"
            + " <_ZN18ImmutableOopMapSet10build_from";
    public static final String MEMORY_OF_SCOPES =
        "_ZN2os6mallocEm6MemTag" + " _ZN7nmethod11new_nmethod";
    public static final String NEW_CODE =
        Unexported.NMETHOD_FINALIZE_RELOCATIONS
            + " _ZN7nmethod9post_init"
            + " <_ZN7nmethodC1EP6Method12CompilerTypeiiiiiPh"
            + " <_ZN7nmethod11new_nmethod";
    public static final String CODE_IN_USE =
        "_ZN7nmethod20post_compiled_methodEP11CompileTask" + " _ZN5ciEnv15register_method";
    public static final String PARSED_INSTRUCTION =
        "_ZN5Parse15do_one_bytecodeEv"
            + " _ZN5Parse12do_one_blockEv"
            + " <_ZN5Parse13do_all_blocksE";
    public static final String QUEUED_COMPILE =
        "_ZN13CompileBroker19compile_method_baseERK12methodHandleiiiN11CompileTask13CompileReasonEbP6Thread"
            + " _ZN13CompileBroker14compile_methodE";
    public static final String LONG_IN_CODE =
        "_ZN9Assembler5mov64E8Registerl" + " _ZNK12loadConLNode4emit";
    public static final String TEXT_OF_NUMBER =
        Unexported.PHASE_STRING_OPTS_COPY_STRING
            + " _ZN15PhaseStringOpts12int_getChars"
            + " <_ZN15PhaseStringOpts21replace_string_concat";
    public static final String JOINED_CHAIN =
        Unexported.PHASE_STRING_OPTS_REPLACE_STRING_CONCAT + " _ZN15PhaseStringOptsC1E";
    public static final String CANDIDATE_CHAIN =
        "_ZN15PhaseStringOpts15build_candidateEP18CallStaticJavaNode" + " _ZN15PhaseStringOptsC1E";
    public static final String CONSTANT_FIELD =
        "_ZN4Type24make_constant_from_fieldEP10ciInstanceib9BasicType" + " _ZNK8LoadNode5ValueE";
    public static final String REPORT_OF_C1 =
        "_ZN17CompilationPolicy5eventERK12methodHandleS2_ii9CompLevelP7nmethodP10JavaThread"
            + " _ZN8Runtime116counter_overflowE";
    public static final String MATURE_PROFILE =
        "_ZNK10MethodData9is_matureEv" + " _ZN12ciMethodData9load_dataEv";
    public static final String COMPILED_SIZE =
        "_ZN8ciMethod24inline_instructions_sizeEv" + " _ZN10InlineTree";
    public static final String COMPILED_AT_ALL =
        "_ZN8ciMethod17has_compiled_codeEv" + " _ZN10InlineTree";
    public static final String CONSTANT_ELEMENT =
        "_ZN4Type32make_constant_from_array_elementEP7ciArrayii9BasicTypeb"
            + " _ZNK8LoadNode5ValueE";
    public static final String RECEIVER_PROFILE =
        "_ZN18ciReceiverTypeData28translate_receiver_data_fromEPK11ProfileData"
            + " _ZN18ciReceiverTypeData14translate_from"
            + " _ZN17ciVirtualCallData14translate_from"
            + " _ZN21ciVirtualCallTypeData14translate_from";

    // For the package vm.
    public static final String CLASS_DEFINITION =
        "_ZL23jvm_define_class_commonPKcP8_jobjectPKaiS2_S0_P10JavaThread"
            + " JVM_DefineClassWithSource";
    public static final String LAST_THREAD =
        "_ZN17ThreadsSMRSupport24wait_until_not_protectedEP10JavaThread"
            + " _ZN7Threads10destroy_vmEv";

    private Hook() {}
  }
}
