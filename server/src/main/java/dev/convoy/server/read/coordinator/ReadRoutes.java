package dev.convoy.server.read.coordinator;

import dev.convoy.index.search.common.JsonOutput;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Route;
import dev.convoy.server.http.Router;
import dev.convoy.server.read.local.ReadExecutor;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Registers handlers that run on a search thread, and builds their responses. */
public record ReadRoutes(Router router, ReadExecutor executor) {
  private static final int MAX_ITEM_COUNT = 10_000;
  private static final int ENVELOPE_BYTES = 512;

  public void add(String methods, String patterns, Set<String> parameters, Route.Handler handler) {
    router.addWithBody(methods, patterns, Privilege.READ, parameters, admitBefore(handler));
  }

  private Route.Handler admitBefore(Route.Handler handler) {
    return request -> executor.admit(() -> handler.handle(request));
  }

  /** Like {@link #add}, for a handler that reads no body. */
  public void addWithoutBody(
      String methods, String patterns, Set<String> parameters, Route.Handler handler) {
    router.add(methods, patterns, Privilege.READ, parameters, admitBefore(handler));
  }

  /** Like {@link #add}, for a handler that may start on the I/O thread if the body is small. */
  public void addInline(
      String methods, String patterns, Set<String> parameters, Route.Handler handler) {
    router.addWithBody(
        methods,
        patterns,
        Privilege.READ,
        parameters,
        request ->
            // Planning many streams can take longer than an I/O thread may be held up.
            request.getParameter("target", "*").contains("*")
                ? executor.admit(() -> handler.handle(request))
                : executor.admitInline(request.body().length, () -> handler.handle(request)));
  }

  /**
   * Returns a JSON object with the properties, of about {@code contentBytes}, that {@code writer}
   * adds.
   */
  public static RestResponse renderObject(
      int status, int contentBytes, Consumer<JsonOutput> writer) {
    var output = new JsonOutput(ENVELOPE_BYTES + contentBytes);
    output.getGenerator().writeStartObject();
    writer.accept(output);
    output.getGenerator().writeEndObject();
    ByteWriter bytes = output.finish();
    return new RestResponse(status, RestResponse.JSON_TYPE, bytes.array(), bytes.length());
  }

  public static long getElapsedMillis(RestRequest request) {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - request.receivedNanos());
  }

  /** Throws a 400 unless a request's list of documents, searches or ids has a valid length. */
  public static void checkItemCount(String name, int count) {
    if (count == 0) {
      throw new ConvoyException(ErrorCode.REQUEST_VALIDATION, "the request has no [" + name + "]");
    }
    SearchLimits.checkLimit("the number of [" + name + "]", count, MAX_ITEM_COUNT);
  }

  /**
   * Returns {@code request} with other parameters, as if it had arrived at {@code receivedNanos}.
   */
  public static RestRequest deriveRequest(
      RestRequest request, Map<String, String> overrides, long receivedNanos) {
    Map<String, String> parameters = new HashMap<>(request.parameters());
    parameters.putAll(overrides);
    return new RestRequest(
        request.route(),
        parameters,
        request.body(),
        request.permittedNames(),
        receivedNanos,
        request.executor(),
        request.context());
  }
}
