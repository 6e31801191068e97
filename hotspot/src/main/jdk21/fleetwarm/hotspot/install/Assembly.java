package fleetwarm.hotspot.install;

import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.code.Header.Block;
import fleetwarm.hotspot.code.Image;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.vm.VmCode;

/**
 * The steps of the {@link InstallProcedure} that join an image's parts into the one block that this
 * VM has for a compiled method. The {@link Reliances} follow it.
 */
record Assembly(InstallProcedure install, Procedure p, Word plan, Word draft) {

  /** The draft's classes and methods lie behind it already, but at another distance. */
  void prepareDraft() {
    p.store(draft, 0, Word.of(VmCode.KIND_OF_METHOD));
    p.store(draft, Block.METADATA, p.subtract(metadata(), draft), 4);
  }

  Word size() {
    Word body = p.subtract(install.part(Image.MAPS), draft);
    return p.add(
        p.subtract(body, field(Header.RELOCATIONS_SIZE)), p.load(plan, Plan.RELIANCES_BYTES));
  }

  void copyTo(Word code) {
    Word end = p.variable(code);
    append(end, draft, install.part(Image.TABLES));
    for (int at = Unpublished.CODE_PC_CACHE; at < Block.PROCESS_FIELDS_END; at += Long.BYTES) {
      p.store(code, at, Word.ZERO);
    }
    addRelocations(code);
    addTables(code, end);
    addAddresses(code);
    p.call(
        InstallProcedure.COPY,
        end,
        p.load(plan, Plan.RELIANCES),
        p.load(plan, Plan.RELIANCES_BYTES));
  }

  static Word reliancesOf(Procedure p, Word code) {
    return p.load(code, Block.END);
  }

  /** The seeder's were as many or more, and have left room behind the header. */
  private void addRelocations(Word code) {
    Word end = p.add(code, Header.BYTES);
    p.store(code, Block.RELOCATIONS, end);
    append(end, install.part(Image.TABLES), metadata());
    p.store(code, Block.RELOCATIONS_END, end);
  }

  private void addTables(Word code, Word end) {
    Word dependencies = install.part(Image.SCOPES);
    Word nullChecks = p.add(dependencies, field(Header.DEPENDENCIES_SIZE));
    Word handlers = p.add(dependencies, field(Header.HANDLERS_OFFSET));
    Word pcs = p.add(dependencies, field(Header.PCS_OFFSET));
    Word scopes = p.add(dependencies, field(Header.SCOPE_DATA_OFFSET));
    note(code, Block.METADATA, end);
    append(end, metadata(), dependencies);
    p.store(code, Block.SCOPE_DATA, end);
    append(end, scopes, install.part(Image.MAPS));
    note(code, Block.PCS, end);
    for (int row = 0; row < Unpublished.CODE_PC_CACHE_ROWS; row++) {
      p.store(code, Unpublished.CODE_PC_CACHE + (long) Long.BYTES * row, end);
    }
    append(end, pcs, scopes);
    note(code, Block.DEPENDENCIES, end);
    append(end, dependencies, nullChecks);
    note(code, Block.HANDLERS, end);
    append(end, handlers, pcs);
    note(code, Block.NULL_CHECKS, end);
    append(end, nullChecks, handlers);
    for (int at = Block.TABLES_END; at > Block.NULL_CHECKS; at -= Integer.BYTES) {
      note(code, at, end);
    }
    note(code, Header.SIZE, end);
    p.store(code, Block.END, end);
  }

  private void addAddresses(Word code) {

    p.store(code, Block.CONSTANTS, p.add(code, field(Header.CONSTANTS_OFFSET)));
    p.store(code, Block.CODE, p.add(code, field(Header.CODE_OFFSET)));
    p.store(code, Block.CODE_END, p.add(code, field(Header.OBJECTS_OFFSET)));
    for (int entry : Header.ENTRIES) {
      Label none = p.label();
      p.jumpIfZero(p.load(code, entry), none);
      p.store(code, entry, p.add(code, p.load(code, entry)));
      p.mark(none);
    }
  }

  private Word metadata() {
    return p.add(install.part(Image.TABLES), field(Header.RELOCATIONS_SIZE));
  }

  private Word field(int offset) {
    return p.load(draft, offset, 4);
  }

  private void note(Word code, int field, Word address) {
    p.store(code, field, p.subtract(address, code), 4);
  }

  /** Copies a range to an end, which it moves on. */
  private void append(Word end, Word from, Word to) {
    Word bytes = p.subtract(to, from);
    p.call(InstallProcedure.COPY, end, from, bytes);
    p.set(end, p.add(end, bytes));
  }
}
