package dev.convoy.server.config;

/** The configuration is invalid. The message names the key and never holds a secret. */
public final class ConfigException extends RuntimeException {
  public ConfigException(String message) {
    super(message);
  }
}
