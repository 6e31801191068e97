import java.lang.reflect.Method;

/** Writes an object's getters in the order that reflection gives them, as Jackson does. */
public class Report {
  public static class Volume {
    public long getFreeBlocks() {
      return 7;
    }

    public int getBlockSize() {
      return 512;
    }

    public int getMountCount() {
      return 3;
    }
  }

  public static class Parcel {
    public long getFreeSlots() {
      return 7;
    }

    public int getParcelWeight() {
      return 512;
    }

    public int getStopCount() {
      return 3;
    }
  }

  public static void main(String[] args) throws Exception {
    Object value = args[0].equals("volume") ? new Volume() : new Parcel();
    for (Method getter : value.getClass().getDeclaredMethods()) {
      System.out.print(getter.getName());
      System.out.print(' ');
    }
    System.out.println();
  }
}
