/**
 * The rules of the write path, without I/O, threads or clocks. A coordinator runs one {@link
 * dev.convoy.protocol.write.BulkWrite} per request. A primary passes each write through its {@link
 * dev.convoy.protocol.write.WriteAdmission} and answers through its {@link
 * dev.convoy.protocol.write.AcknowledgementQueue}.
 */
package dev.convoy.protocol.write;
