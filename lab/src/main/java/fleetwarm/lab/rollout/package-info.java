/**
 * Runs a rollout of real instances, or one machine's share of it. The command's thread starts and
 * stops instances, and a second thread injects the faults.
 */
package fleetwarm.lab.rollout;
