/**
 * An instance on the stock JVM. One thread of its own, {@code fleetwarm-gate}, does everything
 * here: it takes entries, watches the VM and installs code, while the service's threads never wait
 * for it.
 */
package fleetwarm.hotspot.instance;
