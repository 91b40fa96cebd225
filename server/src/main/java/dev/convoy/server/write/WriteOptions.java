package dev.convoy.server.write;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.proto.ForwardedCredential;
import dev.convoy.protocol.write.WriteAccess;
import dev.convoy.server.http.Grants;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.RestRequest;
import java.time.Duration;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The options that apply to every item of a write request.
 *
 * @param timeout how long to retry on a shard that has no primary or no majority; at least {@link
 *     #MIN_TIMEOUT}
 * @param refresh whether the response waits until every copy in this cluster shows the writes
 * @param permittedNames the indices and streams that the caller may write to
 * @param credentialCheck throws if the caller's credential is no longer valid
 * @param forwardedCredential the key that the leader must still have if the write is forwarded
 * @param isForwarded see {@link WriteAccess#isForwarded}
 */
public record WriteOptions(
    Duration timeout,
    boolean refresh,
    Predicate<String> permittedNames,
    Runnable credentialCheck,
    @Nullable ForwardedCredential forwardedCredential,
    boolean isForwarded)
    implements WriteAccess {
  public static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(1);
  private static final Set<String> NEUTRAL_QUERY_PARAMETERS =
      Set.of("pipeline", "wait_for_active_shards");

  /**
   * A coordinator cannot tell a shard without a majority from one that is syncing the write,
   * opening its copies or being created. It therefore waits this long even under {@code
   * timeout=0s}.
   */
  static final Duration MIN_TIMEOUT = Duration.ofSeconds(1);

  public WriteOptions {
    timeout = timeout.compareTo(MIN_TIMEOUT) < 0 ? MIN_TIMEOUT : timeout;
  }

  /** Creates the options of a write whose credential, if any, another cluster checks. */
  public WriteOptions(Duration timeout, boolean refresh, Predicate<String> permittedNames) {
    this(timeout, refresh, permittedNames, () -> {}, null, false);
  }

  public static WriteOptions fromRequest(RestRequest request) {
    for (String name : NEUTRAL_QUERY_PARAMETERS) {
      String value = request.findParameter(name);
      if (value != null) {
        checkNeutral(name, value);
      }
    }
    return new WriteOptions(
        request.getDuration("timeout", DEFAULT_TIMEOUT),
        "wait_for".equals(request.findParameter("refresh")) || request.getBoolean("refresh", false),
        request.permittedNames(),
        request.context()::checkCredential,
        request.context().findForwardedCredential(),
        false);
  }

  /** Returns whether the response reports {@code forced_refresh}. */
  public static boolean isRefreshForced(RestRequest request) {
    return !"wait_for".equals(request.findParameter("refresh"))
        && request.getBoolean("refresh", false);
  }

  @Override
  public boolean permitsWrite(String accessName, boolean onlyAdds) {
    return onlyAdds
        ? Grants.hasPrivilege(permittedNames, Privilege.CREATE_DOC, accessName)
        : permittedNames.test(accessName);
  }

  /** Accepts an Elasticsearch option only with a value that asks for what Convoy does anyway. */
  public static void checkNeutral(String name, String value) {
    boolean neutral =
        switch (name) {
          case "_type" -> value.equals("_doc");
          case "pipeline" -> value.equals("_none");
          case "wait_for_active_shards" -> value.equals("1");
          // The primary runs updates one at a time, so they never conflict.
          case "retry_on_conflict" -> true;
          default -> false;
        };
    if (!neutral) {
      throw ConvoyException.illegalArgument(
          "parameter [%s] with value [%s] is not supported".formatted(name, value));
    }
  }
}
