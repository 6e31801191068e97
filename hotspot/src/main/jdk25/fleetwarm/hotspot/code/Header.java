package fleetwarm.hotspot.code;

import fleetwarm.hotspot.machine.VmTables;

/**
 * Where the header of a compiled method, HotSpot's {@code nmethod}, keeps what we touch. Each JDK
 * has such a class. It describes an image. Where the parts of live code are, {@code VmCode} tells.
 */
public final class Header {
  public static final int BYTES = VmTables.sizeOf("nmethod");
  public static final int MAPS = at("CodeBlob::_oop_maps");
  public static final int NAME = at("CodeBlob::_name");
  public static final int TABLES = at("CodeBlob::_mutable_data");
  public static final int SIZE = at("CodeBlob::_size");
  public static final int RELOCATIONS_SIZE = at("CodeBlob::_relocation_size");
  public static final int CONSTANTS_OFFSET = at("CodeBlob::_content_offset");
  public static final int CODE_OFFSET = at("CodeBlob::_code_offset");
  public static final int OBJECTS_OFFSET = at("CodeBlob::_data_offset");
  public static final int FRAME_WORDS = at("CodeBlob::_frame_size");
  public static final int TABLES_SIZE = at("CodeBlob::_mutable_data_size");
  public static final int METHOD = at("nmethod::_method");
  public static final int SCOPES = at("nmethod::_immutable_data");
  public static final int LOOP_ENTRY = at("nmethod::_osr_entry_point");
  public static final int ENTRY_OFFSET = at("nmethod::_entry_offset");
  public static final int ENTRY_BCI = at("nmethod::_entry_bci");
  public static final int SCOPES_SIZE = at("nmethod::_immutable_data_size");
  public static final int DEPENDENCIES_SIZE = at("nmethod::_nul_chk_table_offset");
  public static final int HANDLERS_OFFSET = at("nmethod::_handler_table_offset");
  public static final int PCS_OFFSET = at("nmethod::_scopes_pcs_offset");
  public static final int SCOPE_DATA_OFFSET = at("nmethod::_scopes_data_offset");
  public static final int COMPILE_ID = at("nmethod::_compile_id");
  public static final int LEVEL = at("nmethod::_comp_level");

  /** The level of C2's code. */
  public static final int TOP_LEVEL = 4;

  private Header() {}

  private static int at(String field) {
    return (int) VmTables.offset(field);
  }
}
