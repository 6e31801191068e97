package fleetwarm.hotspot.code;

import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.VmTables;
import java.util.List;

/**
 * Where an image's header keeps what we touch. This VM has a compiled method in one block, and
 * addresses in its header. An image has it in the parts of JDK 25, and that JDK's sizes and offsets
 * in place of fields that an install sets anyway.
 */
public final class Header {
  public static final int BYTES = VmTables.sizeOf("nmethod");
  public static final int MAPS = at("CodeBlob::_oop_maps");
  public static final int NAME = at("CodeBlob::_name");
  public static final int SIZE = at("CodeBlob::_size");
  public static final int OBJECTS_OFFSET = at("CodeBlob::_data_offset");
  public static final int FRAME_WORDS = at("CodeBlob::_frame_size");
  public static final int METHOD = at("CompiledMethod::_method");
  public static final int LOOP_ENTRY = at("nmethod::_osr_entry_point");
  public static final int ENTRY_BCI = at("nmethod::_entry_bci");
  public static final int COMPILE_ID = at("nmethod::_compile_id");
  public static final int LEVEL = at("nmethod::_comp_level");
  public static final int TOP_LEVEL = 4;

  /** The first of the {@link #ENTRIES}. */
  public static final int ENTRY_OFFSET = at("CompiledMethod::_deopt_handler_begin");

  /** Addresses in the code, or 0. An image has their distances from the header. */
  public static final List<Integer> ENTRIES =
      List.of(
          ENTRY_OFFSET,
          at("CompiledMethod::_deopt_mh_handler_begin"),
          at("nmethod::_entry_point"),
          at("nmethod::_verified_entry_point"));

  // Only an image has these.
  public static final int RELOCATIONS_SIZE = Unpublished.CODE_METADATA_SIZE + 2;
  public static final int CONSTANTS_OFFSET = RELOCATIONS_SIZE + 4;
  public static final int CODE_OFFSET = CONSTANTS_OFFSET + 4;
  public static final int TABLES_SIZE = CODE_OFFSET + 4;
  public static final int DEPENDENCIES_SIZE = TABLES_SIZE + 4;
  public static final int HANDLERS_OFFSET = DEPENDENCIES_SIZE + 4;
  public static final int PCS_OFFSET = HANDLERS_OFFSET + 4;
  public static final int SCOPE_DATA_OFFSET = PCS_OFFSET + 4;

  private Header() {}

  /** The fields that only the VM's block has. */
  public static final class Block {
    // Addresses.
    public static final int CODE = at("CodeBlob::_code_begin");
    public static final int CODE_END = at("CodeBlob::_code_end");
    public static final int CONSTANTS = at("CodeBlob::_content_begin");
    public static final int END = Unpublished.CODE_BLOCK_END;
    public static final int RELOCATIONS = Unpublished.CODE_RELOCATIONS;
    public static final int RELOCATIONS_END = Unpublished.CODE_RELOCATIONS_END;
    public static final int SCOPE_DATA = at("CompiledMethod::_scopes_data_begin");

    // Distances from the header, in the order of their tables. The scopes follow the first.
    public static final int METADATA = at("nmethod::_metadata_offset");
    public static final int PCS = at("nmethod::_scopes_pcs_offset");
    public static final int DEPENDENCIES = at("nmethod::_dependencies_offset");
    public static final int HANDLERS = at("nmethod::_handler_table_offset");
    public static final int NULL_CHECKS = at("nmethod::_nul_chk_table_offset");

    /** Between the last and this stand those of JVMCI's tables, which C2 leaves empty. */
    public static final int TABLES_END = at("nmethod::_nmethod_end_offset");

    /** The caches, the collector's data and the links to other code end here. */
    public static final int PROCESS_FIELDS_END = at("nmethod::_entry_point");

    private Block() {}
  }

  private static int at(String field) {
    return (int) VmTables.offset(field);
  }
}
