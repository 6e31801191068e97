package tidegauge;

/**
 * Reduces a sensor's raw samples to one reading. A request is {@code SENSOR SAMPLES}, with one
 * letter for each sample.
 */
public final class Tidegauge {
  private static final Sensor[] SENSORS = new Sensor[4096];

  private Tidegauge() {}

  public static String handle(String request) throws ReflectiveOperationException {
    int space = request.indexOf(' ');
    Sensor sensor = sensor(Integer.parseInt(request.substring(0, space)));
    int[] samples = new int[request.length() - space - 1];
    for (int i = 0; i < samples.length; i++) {
      samples[i] = 40 * (request.charAt(space + 1 + i) - 'a');
    }
    return "reading " + sensor.reduce(samples);
  }

  private static Sensor sensor(int number) throws ReflectiveOperationException {
    if (SENSORS[number] == null) {
      Class<?> model = Class.forName("tidegauge.Sensor" + number);
      SENSORS[number] = (Sensor) model.getDeclaredConstructor().newInstance();
    }
    return SENSORS[number];
  }
}
