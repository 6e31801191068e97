/**
 * Loads a cache while its nodes fail, records what every client sent and got, and checks the record
 * against the promises. The load has a thread for each client, and any of them may call the {@code
 * Recorder}. The schedule and the checks run on the command's thread.
 */
package fleetwarm.lab.faults;
