/**
 * Sample services: their sources, their builds, their requests and the stock JVM's answers to them.
 * Equal arguments give equal bytes. Any thread may use it.
 */
package fleetwarm.lab.services;
