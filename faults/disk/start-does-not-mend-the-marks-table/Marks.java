import java.util.Arrays;
import org.rocksdb.*;

/** Prints which of the given tables has the first commit's mark, and where its data ends. */
public class Marks {
  public static void main(String[] tables) throws Exception {
    RocksDB.loadLibrary();
    byte[] mark = {-1, 0, 0, 0, 0, 0, 0, 0, 0};
    for (String table : tables) {
      try (SstFileReader reader = new SstFileReader(new Options())) {
        reader.open(table);
        try (SstFileReaderIterator keys = reader.newIterator(new ReadOptions())) {
          keys.seek(mark);
          if (keys.isValid() && Arrays.equals(keys.key(), mark)) {
            System.out.println(table + " " + reader.getTableProperties().getDataSize());
          }
        }
      }
    }
  }
}
