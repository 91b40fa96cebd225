/**
 * Keeps a request between nodes from taking effect after its sender has answered the client. See
 * {@link dev.convoy.protocol.request.RequestLeases}.
 */
package dev.convoy.protocol.request;
