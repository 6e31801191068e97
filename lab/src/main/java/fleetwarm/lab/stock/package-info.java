/**
 * Runs ordinary Java services on the stock JVM: plain, with the JDK's AOT cache, as a seeder, and
 * warm. A command's own thread uses it.
 */
package fleetwarm.lab.stock;
