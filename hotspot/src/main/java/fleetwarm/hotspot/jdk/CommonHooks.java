package fleetwarm.hotspot.jdk;

import fleetwarm.hotspot.jdk.Description.Unexported;

/**
 * The calls that we redirect in each described JDK. Each is the name of a callee, and then, with a
 * space before each, how the names of its callers start. Each caller must have such a call.
 *
 * <p>A name behind {@code <} is a <em>host</em>: a function in the same source file that calls the
 * names before it, back to the caller. Where a C++ compiler has inlined those, the host has their
 * calls, and we redirect them there. The last host must exist.
 *
 * <p>Choose a callee in another source file than its callers, or else a large one that is not
 * static. No compiler then inlines it.
 */
public class CommonHooks {
  // For the package install.
  public static final String CALL_OF_INSTRUCTION =
      "_ZN12LinkResolver14resolve_invokeER8CallInfo6HandleRK18constantPoolHandleiN9Bytecodes4CodeEP10JavaThread"
          + " _ZN13SharedRuntime23find_callee_info_helper";
  public static final String CALL_OF_HANDLE =
      "_ZN12LinkResolver14resolve_invokeER8CallInfoR6HandleRK12methodHandleN9Bytecodes4CodeEP10JavaThread"
          + " _ZN13SharedRuntime23find_callee_info_helper";
  public static final String OFFSET_OF_MEMBER =
      "_ZN27java_lang_invoke_MemberName7vmindexEP7oopDesc"
          + " _ZL24find_member_field_offset"
          + " <MHN_staticFieldOffset"
          + " _ZL24find_member_field_offset"
          + " <MHN_objectFieldOffset";
  public static final String OFFSET_OF_STATIC =
      Unexported.INSTANCE_KLASS_FIELD + " Unsafe_StaticFieldOffset0";
  public static final String ID_OF_STATIC =
      "_ZN13InstanceKlass10jni_id_forEi"
          + " jni_GetStaticFieldID"
          + " jni_FromReflectedField"
          + " _ZN8JvmtiEnv14GetClassFieldsE";
  public static final String INTRINSIC_OF_C1 =
      "_ZN12GraphBuilder21try_inline_intrinsicsEP8ciMethodb"
          + " _ZN12GraphBuilder10try_inlineE"
          + " <_ZN12GraphBuilder24try_method_handle_inlineE"
          + " <_ZN12GraphBuilder6invokeE";
  public static final String INTRINSIC_OF_C2 =
      "_ZN14LibraryCallKit13try_to_inlineEi" + " _ZN16LibraryIntrinsic8generateE";
  public static final String FAILED_RESOLUTION =
      "_ZN12ConstantPool24save_and_throw_exceptionERK18constantPoolHandlei11constantTagP10JavaThread"
          + " _ZN12ConstantPool13klass_at_impl"
          + " <_ZN12ConstantPool12klass_ref_atE"
          + " <_ZN12ConstantPool24resolve_constant_at_impl";
  public static final String REDEFINED_BYTECODE =
      "_ZN8Rewriter7rewriteEP13InstanceKlassP10JavaThread"
          + " _ZN18VM_RedefineClasses23load_new_class_versionsE";
  public static final String CHOICE_OF_EVENTS =
      "_ZN8JvmtiEnv24SetEventNotificationModeE14jvmtiEventMode10jvmtiEventP8_jobjectz"
          + " jvmti_SetEventNotificationMode";
  public static final String CHOICE_OF_CALLBACKS =
      "_ZN8JvmtiEnv17SetEventCallbacksEPK19jvmtiEventCallbacksi" + " jvmti_SetEventCallbacks";
  public static final String UNBINDING =
      "_ZN6Method21clear_native_functionEv" + " jni_UnregisterNatives";
  public static final String THREAD_START =
      "_ZN9JavaCalls12call_virtualEP9JavaValue6HandleP5KlassP6SymbolS6_P10JavaThread"
          + " _ZL12thread_entry";
  public static final String THREAD_ATTACH =
      "_ZN10JavaThread18allocate_threadObjE6HandlePKcbPS_" + " attach_current_thread";
  public static final String SLOW_OBJECTS =
      "_ZN10oopFactory12new_objArrayEP5KlassiP10JavaThread" + " _ZN11OptoRuntime11new_array_CE";
  public static final String SLOW_PRIMITIVES =
      "_ZN10oopFactory13new_typeArrayE9BasicTypeiP10JavaThread" + " _ZN11OptoRuntime11new_array_CE";
  public static final String SLOW_UNZEROED =
      "_ZN10oopFactory20new_typeArray_nozeroE9BasicTypeiP10JavaThread"
          + " _ZN11OptoRuntime18new_array_nozero_CE";
  public static final String SLOW_INSTANCE =
      "_ZN13InstanceKlass17allocate_instanceEP10JavaThread" + " _ZN11OptoRuntime14new_instance_CE";
  public static final String COUNTER_OF_C1 =
      "_ZN12LIRGenerator28increment_event_counter_implEP12CodeEmitInfoP8ciMethod7LIR_Opriibb"
          + " _ZN12LIRGenerator23increment_event_counterE";
  public static final String FRAME_OF_C1 =
      "_ZN17C1_MacroAssembler11build_frameEii"
          + " _ZN13LIR_Assembler11build_frameE"
          + " <_ZN13LIR_Assembler8emit_op0E";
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
  public static final String LAST_CHECK_OF_COMPILE =
      "_ZN12Dependencies21validate_dependenciesEP11CompileTaskPPc"
          + " _ZN5ciEnv34validate_compile_task_dependenciesE"
          + " <_ZN5ciEnv15register_methodE";

  // For the package record.
  public static final String CLASS_BASE_WIDE =
      "_ZN9Assembler5mov64E8Registerl"
          + " _ZN14MacroAssembler21decode_klass_not_null"
          + " <_ZN14MacroAssembler10load_klassE"
          + " _ZN14MacroAssembler21encode_klass_not_null"
          + " <_ZN14MacroAssembler11store_klassE"
          + " _ZN14MacroAssembler30decode_and_move_klass_not_null"
          + " _ZN14MacroAssembler30encode_and_move_klass_not_null";
  public static final String CALLED_METHOD =
      "_ZN16ciBytecodeStream10get_methodERbPP11ciSignature" + " _ZN5Parse7do_callE";
  public static final String CALL_PROFILE =
      "_ZN8ciMethod19call_profile_at_bciEi"
          + " _ZN7Compile14call_generator"
          + " <_ZN5Parse7do_callE";
  public static final String METHOD_SELECTION =
      CommonSymbols.CI_METHOD_RESOLVE_INVOKE
          + " _ZN7Compile14call_generator"
          + " <_ZN5Parse7do_callE";
  public static final String NEW_ARRAY =
      "_ZN8GraphKit9new_arrayEP4NodeS1_iPS1_b"
          + " _ZN14LibraryCallKit22inline_unsafe_newArrayE"
          + " <_ZN14LibraryCallKit13try_to_inlineE";
  public static final String TRAPS_OF_COPY_OF =
      CommonSymbols.COMPILE_TOO_MANY_TRAPS
          + " _ZN14LibraryCallKit19inline_array_copyOfE"
          + " <_ZN14LibraryCallKit13try_to_inlineE";
  public static final String CONSTANT_LONG = "_ZN8TypeLong4makeEl" + " _ZNK8LoadNode5ValueE";
  public static final String OMITTED_TRACE =
      "_ZNK8ciMethod20can_omit_stack_traceEv"
          + " _ZN8GraphKit13builtin_throw"
          + " <_ZN8GraphKit13gen_checkcastE"
          + " <_ZN8GraphKit17null_check_commonE";
  public static final String FIELD_OF_INSTRUCTION =
      "_ZN7ciFieldC1EP15ciInstanceKlassiN9Bytecodes4CodeE" + " _ZN5ciEnv";
  public static final String FIELD_OF_CLASS =
      "_ZN7ciFieldC1EP15fieldDescriptor" + " _ZN15ciInstanceKlass";
  public static final String MEMORY_OF_MAPS =
      Unexported.ALLOCATE_HEAP
          + " _ZN22ImmutableOopMapBuilder5build"
          + " <_ZN18ImmutableOopMapSet10build_from";
  public static final String CODE_IN_USE =
      "_ZN7nmethod20post_compiled_methodEP11CompileTask" + " _ZN5ciEnv15register_method";
  public static final String NEXT_TASK =
      "_ZN12CompileQueue3getEP14CompilerThread" + " _ZN13CompileBroker20compiler_thread_loopEv";
  public static final String PARSED_INSTRUCTION =
      "_ZN5Parse15do_one_bytecodeEv" + " _ZN5Parse12do_one_blockEv" + " <_ZN5Parse13do_all_blocksE";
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
  public static final String SYMBOL_OF_CHAIN =
      "_ZN15ciObjectFactory12vm_symbol_atE10vmSymbolID" + " _ZN15PhaseStringOpts15build_candidateE";
  public static final String CONSTANT_FIELD =
      "_ZN4Type24make_constant_from_fieldEP10ciInstanceib9BasicType" + " _ZNK8LoadNode5ValueE";
  public static final String MATURE_PROFILE =
      "_ZNK10MethodData9is_matureEv" + " _ZN12ciMethodData9load_dataEv";
  public static final String COMPILED_SIZE =
      "_ZN8ciMethod24inline_instructions_sizeEv" + " _ZN10InlineTree";
  public static final String COMPILED_AT_ALL =
      "_ZN8ciMethod17has_compiled_codeEv" + " _ZN10InlineTree";
  public static final String CONSTANT_ELEMENT =
      "_ZN4Type32make_constant_from_array_elementEP7ciArrayii9BasicTypeb" + " _ZNK8LoadNode5ValueE";
  public static final String COPY_OF_TEXT =
      "_ZN14LibraryCallKit18inline_string_copyEb" + " _ZN14LibraryCallKit13try_to_inlineE";
  public static final String ENCODING_OF_TEXT =
      "_ZN14LibraryCallKit21inline_encodeISOArrayEb" + " _ZN14LibraryCallKit13try_to_inlineE";

  // For the package seeder.
  public static final String ROWS_OF_C1 =
      "_ZN13LIR_Assembler19type_profile_helperE8RegisterP12ciMethodDataP11ProfileDataS0_P5Label"
          + " _ZN13LIR_Assembler17emit_profile_callE"
          + " _ZN13LIR_Assembler21emit_typecheck_helperE"
          + " _ZN13LIR_Assembler16emit_opTypeCheckE";

  // For the package contexts.
  public static final String DEAD_LOADERS =
      "_ZN20ClassLoaderDataGraph12do_unloadingEv" + " _ZN16SystemDictionary12do_unloadingE";
  public static final String VIRTUAL_CALL_OF_C1 =
      "_ZN14MacroAssembler7ic_callEPhi" + " _ZN13LIR_Assembler7ic_callE";
  public static final String WAY_OF_CALL =
      "_ZN7Compile14call_generatorEP8ciMethodibP8JVMStatebfP7ciKlassb" + " _ZN5Parse7do_callE";

  // For the package vm.
  public static final String FAULT_OF_INTERPRETER =
      "_ZN14Deoptimization35update_method_data_from_interpreterEP10MethodDataii"
          + " _ZN18InterpreterRuntime15note_trap_innerE"
          + " <_ZN18InterpreterRuntime9note_trapE"
          + " <_ZN18InterpreterRuntime16create_exceptionE"
          + " <_ZN18InterpreterRuntime22create_klass_exceptionE"
          + " <_ZN18InterpreterRuntime24throw_ClassCastExceptionE"
          + " <_ZN18InterpreterRuntime36throw_ArrayIndexOutOfBoundsExceptionE";
  public static final String TRAP =
      "_ZN14Deoptimization19uncommon_trap_innerEP10JavaThreadi"
          + " _ZN14Deoptimization13uncommon_trapE";
  public static final String COUNTED_TRAP =
      "_ZN14Deoptimization24query_update_method_dataE*"
          + " _ZN14Deoptimization19uncommon_trap_innerE"
          + " <_ZN14Deoptimization13uncommon_trapE";
  public static final String CLASS_DEFINITION =
      "_ZL23jvm_define_class_commonPKcP8_jobjectPKaiS2_S0_P10JavaThread"
          + " JVM_DefineClassWithSource";
  public static final String END_OF_EXITING_THREAD =
      "_ZN11JvmtiExport15post_thread_endEP10JavaThread" + " _Z11before_exitP10JavaThreadb";
  public static final String DEATH_OF_THE_VM =
      "_ZN11JvmtiExport13post_vm_deathEv" + " _Z11before_exitP10JavaThreadb";
  public static final String END_OF_AGENTS =
      "_ZN14JvmtiAgentList13unload_agentsEv" + " _Z11before_exitP10JavaThreadb";
  public static final String LAST_THREAD =
      "_ZN17ThreadsSMRSupport24wait_until_not_protectedEP10JavaThread"
          + " _ZN7Threads10destroy_vmEv";

  CommonHooks() {}
}
