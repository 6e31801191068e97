package fleetwarm.hotspot.install;

import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.code.Image;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Word;

/**
 * The steps of the {@link InstallProcedure} that put an image's parts where this VM has them. Each
 * JDK has such a class.
 */
record Assembly(InstallProcedure install, Procedure p, Word plan, Word draft) {
  /** The {@link Reliances} stand behind the code's cache of positions. */
  private static final int RELIANCES = Long.BYTES * Unpublished.CODE_PC_CACHE_ROWS;

  /** Lets the VM find the classes and methods that the draft's dependencies name. */
  void prepareDraft() {
    p.store(draft, Header.TABLES, install.part(Image.TABLES));
    p.store(draft, Header.SCOPES, install.part(Image.SCOPES));
  }

  /** What it takes of the code cache. */
  Word size() {
    return p.load(draft, Header.SIZE, 4);
  }

  void copyTo(Word code) {
    Word scopes = install.copyOf(Image.SCOPES);
    p.store(draft, Header.SCOPES, scopes);
    p.store(draft, Header.TABLES, install.copyOf(Image.TABLES));
    Word listBytes = p.load(plan, Plan.RELIANCES_BYTES);
    Word recent = install.allocate(p.add(listBytes, RELIANCES));
    p.call(
        InstallProcedure.COPY, p.add(recent, RELIANCES), p.load(plan, Plan.RELIANCES), listBytes);
    for (int row = 0; row < Unpublished.CODE_PC_CACHE_ROWS; row++) {
      p.store(recent, (long) Long.BYTES * row, p.add(scopes, p.load(draft, Header.PCS_OFFSET, 4)));
    }
    p.store(draft, Unpublished.CODE_PC_CACHE, recent);
    p.call(InstallProcedure.COPY, code, draft, size());
  }

  static Word reliancesOf(Procedure p, Word code) {
    return p.add(p.load(code, Unpublished.CODE_PC_CACHE), RELIANCES);
  }
}
