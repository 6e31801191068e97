package tidegauge;

/** One sensor's own filters and calibration. */
interface Sensor {
  long reduce(int[] samples);
}
