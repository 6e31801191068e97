import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/** Reads a direct buffer until its input ends, and then the page that a named function gives. */
public class Store {
  static long total;
  static long reads;

  static void read(ByteBuffer page) {
    total += page.getInt(0);
    reads++;
  }

  static ByteBuffer pageOf(String function) throws Throwable {
    SymbolLookup library = SymbolLookup.libraryLookup(Path.of("store.so"), Arena.global());
    FunctionDescriptor type = FunctionDescriptor.of(ValueLayout.ADDRESS);
    Object page =
        Linker.nativeLinker().downcallHandle(library.findOrThrow(function), type).invoke();
    return ((MemorySegment) page).reinterpret(4096).asByteBuffer();
  }

  public static void main(String[] args) throws Throwable {
    ByteBuffer page = ByteBuffer.allocateDirect(8);
    for (int i = Integer.parseInt(args[0]); i > 0; i--) read(page);
    System.in.read();
    if (args.length > 1) page = pageOf(args[1]);
    try {
      read(page);
    } catch (InternalError fileIsShorter) {
      System.out.println("refused");
    }
    System.out.println(reads + " reads");
  }
}
