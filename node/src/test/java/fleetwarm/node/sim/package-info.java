/**
 * A deterministic simulation: the real replica, store and publish attempt on a simulated clock,
 * network and disk. One seed decides a whole schedule, which runs on one thread.
 */
package fleetwarm.node.sim;
