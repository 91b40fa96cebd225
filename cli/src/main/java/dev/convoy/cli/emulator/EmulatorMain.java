package dev.convoy.cli.emulator;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.convoy.model.Json;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import tools.jackson.core.JacksonException;

/**
 * The emulator process and its control API. The only argument is an {@link EmulatorConfig} file.
 */
public final class EmulatorMain {
  private EmulatorMain() {}

  public static void main(String[] arguments) throws IOException {
    EmulatorConfig config = Json.MAPPER.readValue(Path.of(arguments[0]), EmulatorConfig.class);
    LinkEmulator emulator = new LinkEmulator(config);
    config.listeners().forEach(emulator::bindListener);
    // The control port opens last, so it signals readiness.
    var address =
        new InetSocketAddress(
            InetAddress.ofLiteral(EmulatorConfig.LOOPBACK_ADDRESS), config.controlPort());
    HttpServer.create(address, 0, "/", exchange -> handleExchange(emulator, exchange)).start();
  }

  private static void handleExchange(LinkEmulator emulator, HttpExchange exchange)
      throws IOException {
    try {
      sendJson(exchange, 200, executeRequest(emulator, exchange));
    } catch (IllegalArgumentException | JacksonException e) {
      sendJson(exchange, 400, Map.of("error", String.valueOf(e.getMessage())));
    } finally {
      exchange.close();
    }
  }

  private static Object executeRequest(LinkEmulator emulator, HttpExchange exchange) {
    String route = exchange.getRequestMethod() + " " + exchange.getRequestURI().getPath();
    InputStream body = exchange.getRequestBody();
    switch (route) {
      case "GET /traffic" -> {
        return emulator.getTraffic();
      }
      case "PUT /links" -> emulator.setRule(Json.MAPPER.readValue(body, LinkRule.class));
      case "PUT /partitions" -> emulator.addPartition(Json.MAPPER.readValue(body, Partition.class));
      case "DELETE /partitions" -> emulator.healPartitions();
      default -> throw new IllegalArgumentException("unknown route [" + route + "]");
    }
    return Map.of("acknowledged", true);
  }

  private static void sendJson(HttpExchange exchange, int status, Object body) throws IOException {
    byte[] bytes = Json.MAPPER.writeValueAsBytes(body);
    exchange.sendResponseHeaders(status, bytes.length);
    exchange.getResponseBody().write(bytes);
  }
}
