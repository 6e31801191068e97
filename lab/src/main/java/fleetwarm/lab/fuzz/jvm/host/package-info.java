/**
 * What runs in the JVMs under test. These classes are copied onto their class path, so they use
 * nothing else of the project but {@code StockSystem}. One request runs at a time.
 */
package fleetwarm.lab.fuzz.jvm.host;
