package fleetwarm.hotspot.fingerprint;

import java.io.File;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The JDK's sort would read {@code useLegacyMergeSort} for good, before the service can set it. */
final class ByPath {
  private ByPath() {}

  static void sort(List<File> files) {
    List<File> sorted = new ArrayList<>(files.size());
    for (int i = 0; i < files.size(); i++) {
      int at = Collections.binarySearch(sorted, files.get(i));
      sorted.add(at < 0 ? -at - 1 : at, files.get(i));
    }
    for (int i = 0; i < files.size(); i++) {
      files.set(i, sorted.get(i));
    }
  }
}
