/** Sample services, rollouts, fault injection and benchmarks. */
package fleetwarm.lab;
