package fleetwarm.hotspot.jdk;

/**
 * The functions and statics that each described JDK has, by their names in the symbol table. In
 * alphabetical order. A star stands for parameters that differ between updates.
 */
public class CommonSymbols {
  public static final String ARENA_SET_SIZE_IN_BYTES = "_ZN5Arena17set_size_in_bytesEm";
  public static final String ARGUMENTS_MAX_HEAP_FOR_COMPRESSED_OOPS =
      "_ZN9Arguments28max_heap_for_compressed_oopsEv";
  public static final String ARRAYS_HASHCODE_NODE_VTABLE = "_ZTV19arrays_hashcodeNode";
  public static final String ARRAY_EQUALS_C_EVEX_NODE_VTABLE = "_ZTV22array_equalsC_evexNode";
  public static final String ARRAY_EQUALS_C_NODE_VTABLE = "_ZTV17array_equalsCNode";
  public static final String ASSEMBLER_EMIT_DATA =
      "_ZN9Assembler9emit_dataEiN9relocInfo9relocTypeEi";
  public static final String ASSEMBLER_JMP = "_ZN9Assembler3jmpER5Labelb";
  public static final String CHUNK_POOL_CLEANER_TASK = "_ZN16ChunkPoolCleaner4taskEv";
  public static final String CI_METHOD_DATA_OFFSET_OF_SLOT =
      "_ZN12ciMethodData14offset_of_slotEP11ProfileData8ByteSize";
  public static final String ASSEMBLER_LOCATE_NEXT_INSTRUCTION =
      "_ZN9Assembler23locate_next_instructionEPh";
  public static final String ASSEMBLER_LOCATE_OPERAND =
      "_ZN9Assembler14locate_operandEPhNS_12WhichOperandE";
  public static final String ASSEMBLER_MOV64 =
      "_ZN9Assembler5mov64E8RegisterlN9relocInfo9relocTypeEi";
  public static final String ASYNC_HANDSHAKE_CLOSURE_IS_ASYNC =
      "_ZN21AsyncHandshakeClosure8is_asyncEv";
  public static final String BARRIER_SET_NMETHOD_DISARM = "_ZN17BarrierSetNMethod6disarmEP7nmethod";
  public static final String BYTECODES_JAVA_CODE = "_ZN9Bytecodes10_java_codeE";
  public static final String BYTECODES_LENGTHS = "_ZN9Bytecodes8_lengthsE";
  public static final String C2_COMPILER_VTABLE = "_ZTV10C2Compiler";
  public static final String CALL_GENERATOR_FOR_PREDICTED_CALL =
      "_ZN13CallGenerator18for_predicted_callEP7ciKlassPS_S2_f";
  public static final String CI_BYTECODE_STREAM_HAS_APPENDIX =
      "_ZN16ciBytecodeStream12has_appendixEv";
  public static final String CI_ENV_CLASS_KLASS = "_ZN5ciEnv12_Class_klassE";
  public static final String CI_ENV_COMPILE_ID = "_ZN5ciEnv10compile_idEv";
  public static final String CI_ENV_METHOD_HANDLE_KLASS = "_ZN5ciEnv19_MethodHandle_klassE";
  public static final String CI_ENV_OBJECT_KLASS = "_ZN5ciEnv13_Object_klassE";
  public static final String CI_ENV_VAR_HANDLE_KLASS = "_ZN5ciEnv16_VarHandle_klassE";
  public static final String CI_INSTANCE_FIELD_VALUE_BY_OFFSET =
      "_ZN10ciInstance21field_value_by_offsetEi";
  public static final String CI_INSTANCE_KLASS_GET_FIELD_BY_OFFSET =
      "_ZN15ciInstanceKlass19get_field_by_offsetEib";
  public static final String CI_INSTANCE_KLASS_VTABLE = "_ZTV15ciInstanceKlass";
  public static final String CI_KLASS_IS_SUBTYPE_OF = "_ZN7ciKlass13is_subtype_ofEPS_";
  public static final String CI_METHOD_GET_DECLARED_METHOD_HOLDER_AT_BCI =
      "_ZN8ciMethod33get_declared_method_holder_at_bciEi";
  public static final String CI_METHOD_HAS_LOOPS = "_ZNK8ciMethod9has_loopsEv";
  public static final String CI_METHOD_RESOLVE_INVOKE =
      "_ZN8ciMethod14resolve_invokeEP7ciKlassS1_bb";
  public static final String CI_METHOD_VTABLE = "_ZTV8ciMethod";
  public static final String CI_OBJECT_CHECK_CONSTANT_VALUE_CACHE =
      "_ZN8ciObject26check_constant_value_cacheEi9BasicType";
  public static final String CI_OBJECT_FACTORY_GET = "_ZN15ciObjectFactory3getEP7oopDesc";
  public static final String CI_OBJECT_FACTORY_GET_METADATA =
      "_ZN15ciObjectFactory12get_metadataEP8Metadata";
  public static final String CI_OBJECT_FACTORY_SHARED_CI_METADATA =
      "_ZN15ciObjectFactory19_shared_ci_metadataE";
  public static final String CI_OBJECT_KLASS = "_ZN8ciObject5klassEv";
  public static final String CI_OBJ_ARRAY_KLASS_VTABLE = "_ZTV15ciObjArrayKlass";
  public static final String CI_TYPE_ARRAY_KLASS_VTABLE = "_ZTV16ciTypeArrayKlass";
  public static final String CLASS_CLASS_LOADER_OFFSET =
      "_ZN15java_lang_Class20_class_loader_offsetE";
  public static final String CLASS_LOADER_DATA_HOLDER = "_ZNK15ClassLoaderData6holderEv";
  public static final String CLASS_LOADER_DATA_IS_ALIVE = "_ZNK15ClassLoaderData8is_aliveEv";
  public static final String CLASS_LOADER_DATA_IS_PLATFORM_CLASS_LOADER_DATA =
      "_ZNK15ClassLoaderData29is_platform_class_loader_dataEv";
  public static final String CLASS_LOADER_DATA_THE_NULL_CLASS_LOADER_DATA =
      "_ZN15ClassLoaderData27_the_null_class_loader_dataE";
  public static final String CLASS_LOADER_LOADER_DATA_OFFSET =
      "_ZN21java_lang_ClassLoader19_loader_data_offsetE";
  public static final String CMP_D3_NODE_VTABLE = "_ZTV9CmpD3Node";
  public static final String CMP_F3_NODE_VTABLE = "_ZTV9CmpF3Node";
  public static final String CODE_CACHE_COMMIT = "_ZN9CodeCache6commitEP8CodeBlob";
  public static final String CODE_CACHE_FIND_BLOB = "_ZN9CodeCache9find_blobEPv";
  public static final String CODE_CACHE_GC_EPOCH = "_ZN9CodeCache8gc_epochEv";
  public static final String CODE_CACHE_GC_ON_ALLOCATION = "_ZN9CodeCache16gc_on_allocationEv";
  public static final String CODE_CACHE_GET_CODE_HEAP =
      "_ZN9CodeCache13get_code_heapE12CodeBlobType";
  public static final String CODE_CACHE_LAST_UNLOADING_USED =
      "_ZN9CodeCache20_last_unloading_usedE";
  public static final String CODE_CACHE_LOCK = "CodeCache_lock";
  public static final String CODE_CACHE_UNALLOCATED_CAPACITY =
      "_ZN9CodeCache20unallocated_capacityEv";
  public static final String CODE_CACHE_UNLOADING_CYCLE = "_ZN9CodeCache16_unloading_cycleE";
  public static final String COLLECTED_HEAP_MEMORY_USAGE = "_ZN13CollectedHeap12memory_usageEv";
  public static final String COLLECTED_HEAP_SATISFY_FAILED_METADATA_ALLOCATION =
      "_ZN13CollectedHeap34satisfy_failed_metadata_allocationEP15ClassLoaderDatamN9Metaspace12MetadataTypeE";
  public static final String COMPILER_ORACLE_SHOULD_NOT_INLINE =
      "_ZN14CompilerOracle17should_not_inlineERK12methodHandle";
  public static final String COMPILER_THREAD_VTABLE = "_ZTV14CompilerThread";
  public static final String COMPILE_BROKER_ASSIGN_COMPILE_ID =
      "_ZN13CompileBroker17assign_compile_idERK12methodHandlei";
  public static final String COMPILE_BROKER_C1_COMPILE_QUEUE =
      "_ZN13CompileBroker17_c1_compile_queueE";
  public static final String COMPILE_BROKER_C2_COMPILE_QUEUE =
      "_ZN13CompileBroker17_c2_compile_queueE";
  public static final String COMPILE_BROKER_C2_COUNT = "_ZN13CompileBroker9_c2_countE";
  public static final String COMPILE_BROKER_COMPILATION_ID = "_ZN13CompileBroker15_compilation_idE";
  public static final String COMPILE_BROKER_COMPILER2_LOGS = "_ZN13CompileBroker15_compiler2_logsE";
  public static final String COMPILE_BROKER_COMPILER2_OBJECTS =
      "_ZN13CompileBroker18_compiler2_objectsE";
  public static final String COMPILE_BROKER_COMPILERS = "_ZN13CompileBroker10_compilersE";
  public static final String COMPILE_BROKER_SHOULD_BLOCK = "_ZN13CompileBroker13_should_blockE";
  public static final String COMPILE_BROKER_SHOULD_COMPILE_NEW_JOBS =
      "_ZN13CompileBroker24_should_compile_new_jobsE";
  public static final String COMPILE_BROKER_TOTAL_COMPILATION_TICKS =
      "_ZN13CompileBroker23total_compilation_ticksEv";
  public static final String COMPILE_LOCK = "Compile_lock";
  public static final String COMPILE_QUEUE_REMOVE_AND_MARK_STALE =
      "_ZN12CompileQueue21remove_and_mark_staleEP11CompileTask";
  public static final String COMPILE_TOO_MANY_TRAPS =
      "_ZN7Compile14too_many_trapsEP8ciMethodiN14Deoptimization11DeoptReasonE";
  public static final String COMPILE_TOO_MANY_TRAPS_IN_ALL =
      "_ZN7Compile14too_many_trapsEN14Deoptimization11DeoptReasonEP12ciMethodData";
  public static final String CONSTANT_POOL_HANDLE_END = "_ZN18constantPoolHandleD1Ev";
  public static final String CONSTANT_POOL_METHOD_AT_IF_LOADED =
      "_ZN12ConstantPool19method_at_if_loadedERK18constantPoolHandlei";
  public static final String CONSTANT_POOL_HANDLE_NEW = "_ZN18constantPoolHandleC1ERKS_";
  public static final String CONSTANT_POOL_KLASS_NAME_AT = "_ZNK12ConstantPool13klass_name_atEi";
  public static final String CON_P_NODE_VTABLE = "_ZTV8ConPNode";
  public static final String DATA_LAYOUT_CELL_COUNT = "_ZN10DataLayout10cell_countEv";
  public static final String DEOPTIMIZATION_SCOPE_DEOPTIMIZE_MARKED =
      "_ZN19DeoptimizationScope17deoptimize_markedEv";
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
  public static final String DIRECTIVE_SET_SET_EXCLUDE = "_ZN12DirectiveSet11set_ExcludeEPv";
  public static final String FIELD_CLAZZ_OFFSET = "_ZN23java_lang_reflect_Field13_clazz_offsetE";
  public static final String FIELD_NAME_OFFSET = "_ZN23java_lang_reflect_Field12_name_offsetE";
  public static final String FREE_HEAP = "_Z8FreeHeapPv";
  public static final String G1_ARGUMENTS_CREATE_HEAP = "_ZN11G1Arguments11create_heapEv";
  public static final String G1_COLLECTED_HEAP_COLLECT =
      "_ZN15G1CollectedHeap7collectEN7GCCause5CauseE";
  public static final String G1_COLLECTED_HEAP_MEMORY_USAGE =
      "_ZN15G1CollectedHeap12memory_usageEv";
  public static final String G1_COLLECTED_HEAP_MEM_ALLOCATE =
      "_ZN15G1CollectedHeap12mem_allocateEm*";
  public static final String G1_COLLECTED_HEAP_REGISTER_NMETHOD =
      "_ZN15G1CollectedHeap16register_nmethodEP7nmethod";
  public static final String G1_COLLECTED_HEAP_UNPIN_OBJECT =
      "_ZN15G1CollectedHeap12unpin_objectEP10JavaThreadP7oopDesc";
  public static final String G1_COLLECTED_HEAP_VTABLE = "_ZTV15G1CollectedHeap";
  public static final String G1_OLD_GEN_POOL_GET_MEMORY_USAGE =
      "_ZN12G1OldGenPool16get_memory_usageEv";
  public static final String GC_CAUSE_TO_STRING = "_ZN7GCCause9to_stringENS_5CauseE";
  public static final String GC_CONFIG_ARGUMENTS = "_ZN8GCConfig10_argumentsE";
  public static final String GRAPH_KIT_GEN_CHECKCAST = "_ZN8GraphKit13gen_checkcastEP4NodeS1_PS1_";
  public static final String GRAPH_KIT_GEN_INSTANCEOF = "_ZN8GraphKit14gen_instanceofEP4NodeS1_b";
  public static final String GRAPH_KIT_INSERT_MEM_BAR = "_ZN8GraphKit14insert_mem_barEiP4Node";
  public static final String GRAPH_KIT_NULL_CHECK_COMMON =
      "_ZN8GraphKit17null_check_commonEP4Node9BasicTypebPS1_b";
  public static final String GRAPH_KIT_STOPPED = "_ZN8GraphKit7stoppedEv";
  public static final String GRAPH_KIT_SYNC_JVMS = "_ZNK8GraphKit9sync_jvmsEv";
  public static final String GRAPH_KIT_UNCOMMON_TRAP =
      "_ZN8GraphKit13uncommon_trapEiP7ciKlassPKcbb";
  public static final String HANDLE_MARK_END = "_ZN10HandleMarkD1Ev";
  public static final String HANDLE_MARK_INITIALIZE = "_ZN10HandleMark10initializeEP6Thread";
  public static final String HANDSHAKE_CLOSURE_IS_ASYNC_EXCEPTION =
      "_ZN16HandshakeClosure18is_async_exceptionEv";
  public static final String HANDSHAKE_CLOSURE_IS_SUSPEND = "_ZN16HandshakeClosure10is_suspendEv";
  public static final String HANDSHAKE_EXECUTE =
      "_ZN9Handshake7executeEP21AsyncHandshakeClosureP10JavaThread";
  public static final String HANDSHAKE_EXECUTE_FOR_ALL =
      "_ZN9Handshake7executeEP16HandshakeClosure";
  public static final String IMM_U8_OPER_CONSTANT = "_ZNK9immU8Oper8constantEv";
  public static final String INLINE_MATCHER_MATCH = "_ZN13InlineMatcher5matchERK12methodHandlei";
  public static final String INSTANCE_KLASS_ADD_DEPENDENT_NMETHOD =
      "_ZN13InstanceKlass21add_dependent_nmethodEP7nmethod";
  public static final String INSTANCE_KLASS_COMPUTE_MODIFIER_FLAGS =
      "_ZNK13InstanceKlass22compute_modifier_flagsEv";
  public static final String INSTANCE_KLASS_FIELD = "_ZNK13InstanceKlass5fieldEi";
  public static final String INSTANCE_KLASS_FIND_METHOD =
      "_ZNK13InstanceKlass11find_methodEPK6SymbolS2_";
  public static final String INSTANCE_KLASS_FIND_FIELD =
      "_ZNK13InstanceKlass10find_fieldEP6SymbolS1_bP15fieldDescriptor";
  public static final String INSTANCE_KLASS_LINK_CLASS =
      "_ZN13InstanceKlass10link_classEP10JavaThread";
  public static final String INSTANCE_MIRROR_KLASS_OFFSET_OF_STATIC_FIELDS =
      "_ZN19InstanceMirrorKlass24_offset_of_static_fieldsE";
  public static final String INTERPRETED_VFRAME_LOCALS = "_ZNK17interpretedVFrame6localsEv";
  public static final String INTERPRETED_VFRAME_METHOD = "_ZNK17interpretedVFrame6methodEv";
  public static final String INTERPRETED_VFRAME_VTABLE = "_ZTV17interpretedVFrame";
  public static final String JAVA_CALLS_CALL_STATIC =
      "_ZN9JavaCalls11call_staticEP9JavaValueP5KlassP6SymbolS5_P10JavaThread";
  public static final String JAVA_THREAD_HANDLE_SPECIAL_RUNTIME_EXIT_CONDITION =
      "_ZN10JavaThread37handle_special_runtime_exit_conditionEv";
  public static final String JAVA_THREAD_INTERRUPT = "_ZN10JavaThread9interruptEv";
  public static final String JAVA_THREAD_RESUME = "_ZN10JavaThread11java_resumeE*";
  public static final String JAVA_THREAD_SUSPEND = "_ZN10JavaThread12java_suspendE*";
  public static final String JAVA_THREAD_THREAD_OBJ = "_ZNK10JavaThread9threadObjEv";
  public static final String JAVA_THREAD_VTHREAD = "_ZNK10JavaThread7vthreadEv";
  public static final String JAVA_THREAD_VTABLE = "_ZTV10JavaThread";
  public static final String JNI_HANDLES_MAKE_LOCAL = "_ZN10JNIHandles10make_localEP7oopDesc";
  public static final String JNI_HANDLES_RESOLVE_EXTERNAL_GUARD =
      "_ZN10JNIHandles22resolve_external_guardEP8_jobject";
  public static final String JNI_FROM_REFLECTED_FIELD = "jni_FromReflectedField";
  public static final String JNI_GET_FIELD_ID = "jni_GetFieldID";
  public static final String JNI_NEW_GLOBAL_REF = "jni_NewGlobalRef";
  public static final String JNI_NEW_OBJECT_ARRAY = "jni_NewObjectArray";
  public static final String JNI_REGISTER_NATIVES = "jni_RegisterNatives";
  public static final String JNI_SET_OBJECT_ARRAY_ELEMENT = "jni_SetObjectArrayElement";
  public static final String JVMCI_INT_CONSTANTS =
      "_ZN14JVMCIVMStructs26localHotSpotVMIntConstantsE";
  public static final String JVMCI_STRUCTS = "_ZN14JVMCIVMStructs21localHotSpotVMStructsE";
  public static final String JVMTI_CLASS_FILE_RECONSTITUTER_WRITE_CLASS_FILE_FORMAT =
      "_ZN27JvmtiClassFileReconstituter23write_class_file_formatEv";
  public static final String JVMTI_CONSTANT_POOL_RECONSTITUTER_NEW =
      "_ZN30JvmtiConstantPoolReconstituterC1EP13InstanceKlass";
  public static final String JVMTI_ENV_BASE_FRAME_AT_DEPTH =
      "_ZN12JvmtiEnvBase24jvf_for_thread_and_depthEP10JavaThreadi";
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
  public static final String JVMTI_EXPORT_SHOULD_POST_NATIVE_METHOD_BIND =
      "_ZN11JvmtiExport31_should_post_native_method_bindE";
  public static final String JVMTI_INTERFACE = "jvmti_Interface";
  public static final String JVMTI_GET_LOADED_CLASSES_GET_LOADED_CLASSES =
      "_ZN21JvmtiGetLoadedClasses16getLoadedClassesEP8JvmtiEnvPiPPP7_jclass";
  public static final String JVM_FREE_MEMORY = "JVM_FreeMemory";
  public static final String JVM_LOAD_LIBRARY = "JVM_LoadLibrary";
  public static final String JVM_MAX_MEMORY = "JVM_MaxMemory";
  public static final String JVM_STATE_BIND_MAP = "_ZN8JVMState8bind_mapEP13SafePointNode";
  public static final String JVM_REGISTER_NATIVE_ENTRY_POINT_METHODS =
      "JVM_RegisterNativeEntryPointMethods";
  public static final String JVM_TOTAL_MEMORY = "JVM_TotalMemory";
  public static final String LATE_VIRTUAL_CALL_VTABLE = "_ZTV30LateInlineVirtualCallGenerator";
  public static final String LIBRARY_INTRINSIC_GENERATE =
      "_ZN16LibraryIntrinsic8generateEP8JVMState";
  public static final String LIBRARY_INTRINSIC_VTABLE = "_ZTV16LibraryIntrinsic";
  public static final String LOADER_CONSTRAINT_TABLE_FIND_LOADER_CONSTRAINT =
      "_ZN21LoaderConstraintTable22find_loader_constraintEP6SymbolP15ClassLoaderData";
  public static final String LOG_TAG_FROM_STRING = "_ZN6LogTag11from_stringEPKc";
  public static final String LOG_TAG_SET_LIST = "_ZN9LogTagSet5_listE";
  public static final String LOG_TAG_SET_LOG = "_ZN9LogTagSet3logEN8LogLevel4typeEPKc";
  public static final String MACH_NODE_ADR_TYPE = "_ZNK8MachNode8adr_typeEv";
  public static final String MAIN_VM = "main_vm";
  public static final String MEMBER_NAME_CLAZZ = "_ZN27java_lang_invoke_MemberName5clazzEP7oopDesc";
  public static final String MEMBER_NAME_CLAZZ_OFFSET =
      "_ZN27java_lang_invoke_MemberName13_clazz_offsetE";
  public static final String MEMBER_NAME_FLAGS = "_ZN27java_lang_invoke_MemberName5flagsEP7oopDesc";
  public static final String MEMBER_NAME_FLAGS_OFFSET =
      "_ZN27java_lang_invoke_MemberName13_flags_offsetE";
  public static final String MEMBER_NAME_NAME_OFFSET =
      "_ZN27java_lang_invoke_MemberName12_name_offsetE";
  public static final String MEMORY_SERVICE_POOLS_LIST = "_ZN13MemoryService11_pools_listE";
  public static final String MEM_BAR_CPU_ORDER_NODE_OPCODE = "_ZNK18MemBarCPUOrderNode6OpcodeEv";
  public static final String METHOD_BUILD_METHOD_COUNTERS =
      "_ZN6Method21build_method_countersEP6ThreadPS_";
  public static final String METHOD_COMPILE_QUEUE_LOCK = "MethodCompileQueue_lock";
  public static final String METHOD_HANDLES_ADD_DEPENDENT_NMETHOD =
      "_ZN13MethodHandles21add_dependent_nmethodEP7oopDescP7nmethod";
  public static final String METHOD_IS_VALID_METHOD = "_ZN6Method15is_valid_methodEPKS_";
  public static final String METHOD_JMETHOD_ID = "_ZN6Method10jmethod_idEv";
  public static final String METHOD_LOAD_SIGNATURE_CLASSES =
      "_ZN6Method22load_signature_classesERK12methodHandleP10JavaThread";
  public static final String METHOD_HAS_NATIVE_FUNCTION = "_ZNK6Method19has_native_functionEv";
  public static final String METHOD_REGISTER_NATIVE =
      "_ZN6Method15register_nativeEP5KlassP6SymbolS3_PhP10JavaThread";
  public static final String METHOD_SET_NATIVE_FUNCTION = "_ZN6Method19set_native_functionEPhb";
  public static final String MHN_METHODS = "_ZL11MHN_methods";
  public static final String MHN_OBJECT_FIELD_OFFSET = "MHN_objectFieldOffset";
  public static final String MHN_STATIC_FIELD_OFFSET = "MHN_staticFieldOffset";
  public static final String MUTEX_LOCK = "_ZN5Mutex4lockEv";
  public static final String MUTEX_LOCK_WITHOUT_SAFEPOINT_CHECK =
      "_ZN5Mutex28lock_without_safepoint_checkEv";
  public static final String MUTEX_UNLOCK = "_ZN5Mutex6unlockEv";
  public static final String NATIVE_LOOKUP_LOOKUP =
      "_ZN12NativeLookup6lookupERK12methodHandleP10JavaThread";
  public static final String NMETHOD_FINALIZE_RELOCATIONS = "_ZN7nmethod20finalize_relocationsEv";
  public static final String NMETHOD_IS_UNLOADING = "_ZN7nmethod12is_unloadingEv";
  public static final String NMETHOD_MAKE_NOT_ENTRANT = "_ZN7nmethod16make_not_entrantE*";
  public static final String NMETHOD_POST_COMPILED_METHOD_LOAD_EVENT =
      "_ZN7nmethod31post_compiled_method_load_eventEP16JvmtiThreadState";
  public static final String NODE_SET_REQ_X = "_ZN4Node9set_req_XEjPS_P8PhaseGVN";
  public static final String METASPACE_POOL_USAGE = "_ZN13MetaspacePool16get_memory_usageEv";
  public static final String METASPACE_POOL_VTABLE = "_ZTV13MetaspacePool";
  public static final String NOTIFICATION_THREAD_VTABLE = "_ZTV18NotificationThread";
  public static final String OBJECT_SYNCHRONIZER_CURRENT_THREAD_HOLDS_LOCK =
      "_ZN18ObjectSynchronizer25current_thread_holds_lockEP10JavaThread6Handle";
  public static final String OOP_DESC_OBJ_FIELD_ACQUIRE = "_ZNK7oopDesc17obj_field_acquireEi";
  public static final String OPTO_RUNTIME_DEOPTIMIZE_CALLER_FRAME =
      "_ZN11OptoRuntime23deoptimize_caller_frameEP10JavaThread";
  public static final String OPTO_RUNTIME_SLOW_ARRAYCOPY_JAVA =
      "_ZN11OptoRuntime20_slow_arraycopy_JavaE";
  public static final String OS_CREATE_ATTACHED_THREAD =
      "_ZN2os22create_attached_threadEP10JavaThread";
  public static final String OS_CREATE_THREAD = "_ZN2os13create_threadEP6ThreadNS_10ThreadTypeEm";
  public static final String OS_FREE = "_ZN2os4freeEPv";
  public static final String OS_TRIM_NATIVE_HEAP = "_ZN2os16trim_native_heapEPNS_13size_change_tE";
  public static final String OS_DLL_LOAD = "_ZN2os8dll_loadEPKcPci";
  public static final String OS_POSIX_GET_INITIAL_STACK_SIZE =
      "_ZN2os5Posix22get_initial_stack_sizeENS_10ThreadTypeEm";
  public static final String PARALLEL_ARGUMENTS_CREATE_HEAP =
      "_ZN17ParallelArguments11create_heapEv";
  public static final String PARALLEL_SCAVENGE_HEAP_REGISTER_NMETHOD =
      "_ZN20ParallelScavengeHeap16register_nmethodEP7nmethod";
  public static final String PARKER_UNPARK = "_ZN6Parker6unparkEv";
  public static final String PARSE_DO_ONE_BLOCK = "_ZN5Parse12do_one_blockEv";
  public static final String PHASE_GVN_TRANSFORM = "_ZN8PhaseGVN9transformEP4Node";
  public static final String PHASE_STRING_OPTS_COPY_STRING =
      "_ZN15PhaseStringOpts11copy_stringER8GraphKitP4NodeS3_S3_S3_";
  public static final String PHASE_STRING_OPTS_REPLACE_STRING_CONCAT =
      "_ZN15PhaseStringOpts21replace_string_concatEP12StringConcat";
  public static final String PHASE_VALUES_MAKECON = "_ZN11PhaseValues7makeconEPK4Type";
  public static final String POSIX_SIGNALS_HOTSPOT_SIGMASK =
      "_ZN12PosixSignals15hotspot_sigmaskEP6Thread";
  public static final String PREDICTED_CALL_VTABLE = "_ZTV22PredictedCallGenerator";
  public static final String PRESERVE_JVM_STATE_END = "_ZN16PreserveJVMStateD1Ev";
  public static final String PRESERVE_JVM_STATE_NEW = "_ZN16PreserveJVMStateC1EP8GraphKitb";
  public static final String PS_GENERATION_POOL_GET_MEMORY_USAGE =
      "_ZN16PSGenerationPool16get_memory_usageEv";
  public static final String REFLECTION_VERIFY_CLASS_ACCESS =
      "_ZN10Reflection19verify_class_accessEPK5KlassPK13InstanceKlassb";
  public static final String RESOLVED_METHOD_NAME_VMHOLDER_OFFSET =
      "_ZN35java_lang_invoke_ResolvedMethodName16_vmholder_offsetE";
  public static final String RESOLVED_METHOD_NAME_VMTARGET_OFFSET =
      "_ZN35java_lang_invoke_ResolvedMethodName16_vmtarget_offsetE";
  public static final String RESOURCE_ALLOCATE_BYTES =
      "_Z23resource_allocate_bytesmN17AllocFailStrategy13AllocFailEnumE";
  public static final String SAFEPOINT_MECHANISM_PROCESS =
      "_ZN18SafepointMechanism7processEP10JavaThreadbb";
  public static final String SERIAL_ARGUMENTS_CREATE_HEAP = "_ZN15SerialArguments11create_heapEv";
  public static final String SERIAL_HEAP_PIN_OBJECT =
      "_ZN10SerialHeap10pin_objectEP10JavaThreadP7oopDesc";
  public static final String SHARED_RUNTIME_POLLING_PAGE_RETURN_HANDLER_BLOB =
      "_ZN13SharedRuntime33_polling_page_return_handler_blobE";
  public static final String SHARED_RUNTIME_WIDE_SAFEPOINT_HANDLER_BLOB =
      "_ZN13SharedRuntime44_polling_page_vectors_safepoint_handler_blobE";
  public static final String STACK_VALUE_COLLECTION_INT_AT = "_ZNK20StackValueCollection6int_atEi";
  public static final String STACK_WATERMARK_SET_START_PROCESSING =
      "_ZN17StackWatermarkSet16start_processingEP10JavaThread18StackWatermarkKind";
  public static final String STRING_AS_SYMBOL_OR_NULL =
      "_ZN16java_lang_String17as_symbol_or_nullEP7oopDesc";
  public static final String STRING_TABLE_LOOKUP_CHARS = "_ZN11StringTable6lookupEPKti";
  public static final String STRING_TABLE_LOOKUP_SYMBOL = "_ZN11StringTable6lookupEP6Symbol";
  public static final String STRING_UTF8_LENGTH = "_ZN16java_lang_String11utf8_lengthEP7oopDesc";
  public static final String STUB_CODE_DESC_LIST = "_ZN12StubCodeDesc5_listE";
  public static final String STUB_ROUTINES_COMPILER_STUBS_CODE =
      "_ZN12StubRoutines20_compiler_stubs_codeE";
  public static final String STUB_ROUTINES_COUNTER_MODE_AES_CRYPT =
      "_ZN12StubRoutines21_counterMode_AESCryptE";
  public static final String STUB_ROUTINES_GHASH_PROCESS_BLOCKS =
      "_ZN12StubRoutines20_ghash_processBlocksE";
  public static final String STUB_ROUTINES_SHA256_IMPL_COMPRESS_MB =
      "_ZN12StubRoutines22_sha256_implCompressMBE";
  public static final String SUSPEND_THREAD_HANDSHAKE_DO_THREAD =
      "_ZN22SuspendThreadHandshake9do_threadEP6Thread";
  public static final String SUSPEND_THREAD_HANDSHAKE_VTABLE = "_ZTV22SuspendThreadHandshake";
  public static final String SYMBOL_DECREMENT_REFCOUNT = "_ZN6Symbol18decrement_refcountEv";
  public static final String SYMBOL_TABLE_LOOKUP_ONLY = "_ZN11SymbolTable11lookup_onlyEPKciRj";
  public static final String SYMBOL_TABLE_NEW_SYMBOL = "_ZN11SymbolTable10new_symbolEPKci";
  public static final String SUB_NODE_MAKE = "_ZN7SubNode4makeEP4NodeS1_9BasicType";
  public static final String SYSTEM_DICTIONARY_FIND_CONSTRAINED_INSTANCE_OR_ARRAY_KLASS =
      "_ZN16SystemDictionary40find_constrained_instance_or_array_klassEP6ThreadP6Symbol6Handle";
  public static final String SYSTEM_DICTIONARY_LOCK = "SystemDictionary_lock";
  public static final String SYSTEM_DICTIONARY_FIND_METHOD_HANDLE_INTRINSIC =
      "_ZN16SystemDictionary28find_method_handle_intrinsicE13vmIntrinsicIDP6SymbolP10JavaThread";
  public static final String SYSTEM_DICTIONARY_METHODS_DO =
      "_ZN16SystemDictionary10methods_doEPFvP6MethodE";
  public static final String THREADS_LIST_HANDLE_END = "_ZN17ThreadsListHandleD1Ev";
  public static final String THREADS_LIST_HANDLE_NEW = "_ZN17ThreadsListHandleC1EP6Thread";
  public static final String THREADS_LOCK = "Threads_lock";
  public static final String THREAD_GET_THREAD_STATUS =
      "_ZN16java_lang_Thread17get_thread_statusEP7oopDesc";
  public static final String THREAD_LOCAL_STORAGE_THREAD = "_ZN18ThreadLocalStorage6threadEv";
  public static final String THREAD_SHADOW_CLEAR_PENDING_NONASYNC_EXCEPTION =
      "_ZN12ThreadShadow32clear_pending_nonasync_exceptionEv";
  public static final String THREAD_THREAD_GROUP = "_ZN16java_lang_Thread11threadGroupEP7oopDesc";
  public static final String TYPE_ARY_PTR_BODIES = "_ZN10TypeAryPtr16_array_body_typeE";
  public static final String TYPE_ARY_PTR_BYTES = "_ZN10TypeAryPtr5BYTESE";
  public static final String TYPE_ARY_PTR_CHARS = "_ZN10TypeAryPtr5CHARSE";
  public static final String TYPE_ARY_PTR_VTABLE = "_ZTV10TypeAryPtr";
  public static final String TYPE_INST_PTR_JAVA_MIRROR_TYPE =
      "_ZNK11TypeInstPtr16java_mirror_typeEv";
  public static final String TYPE_INST_PTR_VTABLE = "_ZTV11TypeInstPtr";
  public static final String TYPE_KLASS_PTR_MAKE =
      "_ZN12TypeKlassPtr4makeEP7ciKlassN4Type17InterfaceHandlingE";
  public static final String TYPE_LONG_LONG = "_ZN8TypeLong4LONGE";
  public static final String TYPE_MAKE_CONSTANT_FROM_FIELD =
      "_ZN4Type24make_constant_from_fieldEP7ciFieldP10ciInstance9BasicTypeb";
  public static final String TYPE_NARROW_OOP_VTABLE = "_ZTV13TypeNarrowOop";
  public static final String TYPE_NODE_BOTTOM_TYPE = "_ZNK8TypeNode11bottom_typeEv";
  public static final String TYPE_PTR_NULL_PTR = "_ZN7TypePtr8NULL_PTRE";
  public static final String UNIVERSE_COLLECTED_HEAP = "_ZN8Universe14_collectedHeapE";
  public static final String UNSAFE_GET_INT = "Unsafe_GetInt";
  public static final String UNSAFE_GET_LONG = "Unsafe_GetLong";
  public static final String UNSAFE_GET_REFERENCE = "Unsafe_GetReference";
  public static final String UNSAFE_METHODS = "_ZL32jdk_internal_misc_Unsafe_methods";
  public static final String UNSAFE_OBJECT_FIELD_OFFSET0 = "Unsafe_ObjectFieldOffset0";
  public static final String UNSAFE_OBJECT_FIELD_OFFSET1 = "Unsafe_ObjectFieldOffset1";
  public static final String UNSAFE_STATIC_FIELD_OFFSET0 = "Unsafe_StaticFieldOffset0";
  public static final String VFRAME_JAVA_SENDER = "_ZNK6vframe11java_senderEv";
  public static final String VM_G1_COLLECT_DOIT = "_ZN25VM_G1CollectForAllocation4doitEv";
  public static final String VM_G1_COLLECT_VTABLE = "_ZTV25VM_G1CollectForAllocation";
  public static final String VM_VERSION_CPUID_INFO = "_ZN10VM_Version11_cpuid_infoE";
  public static final String VM_VERSION_FEATURES_NAMES = "_ZN10VM_Version15_features_namesE";
  public static final String Z_ARGUMENTS_CREATE_HEAP = "_ZN10ZArguments11create_heapEv";
  public static final String Z_COLLECTED_HEAP_MEMORY_USAGE = "_ZN14ZCollectedHeap12memory_usageEv";
  public static final String Z_COLLECTED_HEAP_REGISTER_NMETHOD =
      "_ZN14ZCollectedHeap16register_nmethodEP7nmethod";
  public static final String Z_GENERATION_OLD = "_ZN11ZGeneration4_oldE";
  public static final String Z_POOL_GET_MEMORY_USAGE =
      "_ZN25ZServiceabilityMemoryPool16get_memory_usageEv";
  public static final String VM_EXIT_VM_EXITED = "_ZN7VM_Exit10_vm_exitedE";

  CommonSymbols() {}
}
