package dev.convoy.cli.client;

/** A server answered with a status other than 2xx. */
public final class RestException extends RuntimeException {
  private final RestClient.Response response;

  RestException(String request, RestClient.Response response) {
    super(request + " returned " + response.status() + ": " + response.body());
    this.response = response;
  }

  public RestClient.Response getResponse() {
    return response;
  }
}
