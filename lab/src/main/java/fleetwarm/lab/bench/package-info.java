/** Commands that time one instance at a time. Each runs on its own main thread. */
package fleetwarm.lab.bench;
