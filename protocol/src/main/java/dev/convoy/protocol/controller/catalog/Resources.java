package dev.convoy.protocol.controller.catalog;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.following.AutoFollowPattern;
import dev.convoy.protocol.controller.following.Following;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.lifecycle.LifecyclePolicies;
import dev.convoy.protocol.controller.lifecycle.LifecyclePolicy;
import dev.convoy.protocol.controller.lifecycle.RetentionHolds;
import dev.convoy.protocol.controller.merge.ChangeKeys;
import dev.convoy.protocol.controller.settings.Names;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Stores and deletes templates, aliases, lifecycle policies, auto-follow patterns and keys. */
public final class Resources {
  private static final int MAX_JSON_LENGTH = 4 << 20;
  private static final int MAX_TOTAL_JSON_LENGTH = 128 << 20;
  private static final int MAX_COUNT = 10_000;

  private Resources() {}

  public static Resource toKey(Resource resource) {
    return Resource.newBuilder().setKind(resource.getKind()).setName(resource.getName()).build();
  }

  /** Returns whether followers mirror {@code resource}. */
  public static boolean isInCatalog(Resource resource) {
    return resource.getKind() != Resource.Kind.AUTO_FOLLOW_PATTERN;
  }

  public static void put(Transaction transaction, Resource resource) {
    put(transaction, resource, /* isRestored= */ false);
  }

  /**
   * Checks and stores {@code resource}.
   *
   * @param isRestored whether {@code resource} comes from a snapshot. Merges and earlier releases
   *     leave templates and policies that a user could not store, and every reader tolerates them.
   */
  public static void put(Transaction transaction, Resource resource, boolean isRestored) {
    ClusterState before = transaction.getState();
    if (resource.getKind() != Resource.Kind.CREDENTIAL) {
      Names.checkResourceName(resource.getName());
    }
    checkWritable(transaction, resource);
    Following.checkResourceIsLocal(transaction.getState(), resource);
    Resource replaced = transaction.getState().findResource(resource.getKind(), resource.getName());
    transaction.putResource(resource.toBuilder().clearFollowed().build());
    if (resource.equals(ConflictStreamName.DEFAULT_TEMPLATE)) {
      return;
    }
    checkLimits(transaction.getState(), resource, replaced);
    if (isRestored) {
      transaction.recordAutomaticChange(ChangeKeys.forResource(resource));
    }
    switch (resource.getKind()) {
      case INDEX_TEMPLATE -> {
        IndexTemplate template = IndexTemplate.parse(resource);
        ExportedKeys.checkCapability(transaction.getCluster(), resource);
        if (!isRestored) {
          TemplateContent.validateSettings(resource);
          checkTemplate(transaction, template);
        }
        checkStreamsKeepTemplates(before, transaction.getState(), template);
      }
      case LIFECYCLE_POLICY -> {
        if (!isRestored) {
          LifecyclePolicy.validate(resource.getJson());
        }
        ExportedKeys.checkCapability(transaction.getCluster(), resource);
        if (isRestored) {
          RetentionHolds.holdShortenedIndices(transaction, before, resource.getName());
        } else {
          RetentionHolds.releaseIndices(transaction, resource.getName());
        }
        new LifecyclePolicies(transaction.getState()).checkUsers(resource.getName());
      }
      case AUTO_FOLLOW_PATTERN ->
          Following.startFollowing(transaction, AutoFollowPattern.parse(resource).remoteCluster());
      case COMPONENT_TEMPLATE -> {
        TemplateContent content = TemplateContent.parseComponent(resource);
        ExportedKeys.checkCapability(transaction.getCluster(), resource);
        if (!isRestored) {
          TemplateContent.validateSettings(resource);
          Indices.mergeLayers(transaction, content);
          checkTemplatesComposedOf(transaction, resource);
        }
      }
      case CREDENTIAL, ALIAS -> {}
      case UNRECOGNIZED -> throw ConvoyException.illegalArgument("the resource has no known kind");
    }
  }

  public static void delete(Transaction transaction, Resource key) {
    boolean isTemplate = key.getKind() == Resource.Kind.INDEX_TEMPLATE;
    Resource resource = transaction.getState().findResource(key.getKind(), key.getName());
    if (resource == null) {
      throw new ConvoyException(
          isTemplate ? ErrorCode.INDEX_TEMPLATE_MISSING : ErrorCode.RESOURCE_NOT_FOUND,
          "%s [%s] missing"
              .formatted(key.getKind().name().toLowerCase(Locale.ROOT), key.getName()));
    }
    checkWritable(transaction, key);
    ClusterState before = transaction.getState();
    transaction.removeResource(key);
    if (isTemplate) {
      checkStreamsKeepTemplates(before, transaction.getState(), IndexTemplate.parse(resource));
    } else if (key.getKind() == Resource.Kind.COMPONENT_TEMPLATE) {
      checkTemplatesComposedOf(transaction, key);
    } else if (key.getKind() == Resource.Kind.LIFECYCLE_POLICY) {
      new LifecyclePolicies(transaction.getState()).checkUnused(key.getName());
    } else if (key.getKind() == Resource.Kind.AUTO_FOLLOW_PATTERN) {
      Following.detachIfUnused(transaction);
    }
  }

  /** Fails if the resource with the kind and name of {@code key} exists. */
  public static void checkAbsent(ClusterState state, Resource key) {
    if (state.findResource(key.getKind(), key.getName()) != null) {
      throw ConvoyException.illegalArgument("[" + key.getName() + "] already exists");
    }
  }

  /** A merge can exceed the limits, so only growth is refused, and no change of a credential. */
  private static void checkLimits(ClusterState state, Resource added, @Nullable Resource replaced) {
    Collection<Resource> resources = state.resources().values();
    boolean isGrowth =
        replaced == null
            || (added.getKind() != Resource.Kind.CREDENTIAL
                && added.getJson().length() > replaced.getJson().length());
    if (added.getJson().length() > MAX_JSON_LENGTH
        || (replaced == null && resources.size() > MAX_COUNT)
        || (isGrowth
            && resources.stream().mapToLong(resource -> resource.getJson().length()).sum()
                > MAX_TOTAL_JSON_LENGTH)) {
      throw ConvoyException.illegalArgument(
          "cannot store [%s]: the catalog holds at most %d documents, of %d characters each and %d in total"
              .formatted(added.getName(), MAX_COUNT, MAX_JSON_LENGTH, MAX_TOTAL_JSON_LENGTH));
    }
  }

  private static void checkWritable(Transaction transaction, Resource key) {
    Resource existing = transaction.getState().findResource(key.getKind(), key.getName());
    if (existing != null && existing.getFollowed()) {
      throw Following.createWriteError(transaction.getCluster(), key.getName());
    }
    if (isInCatalog(key)) {
      Leadership.checkCatalogWritable(transaction);
    }
  }

  private static void checkTemplatesComposedOf(Transaction transaction, Resource component) {
    IndexTemplate.listAll(transaction.getState()).stream()
        .filter(template -> template.componentNames().contains(component.getName()))
        .forEach(template -> checkContent(transaction, template));
  }

  private static void checkContent(Transaction transaction, IndexTemplate template) {
    Indices.buildMapping(
        transaction, template.composeContent(transaction.getState()), template.createsStream());
    new LifecyclePolicies(transaction.getState()).checkTemplate(template);
  }

  private static void checkTemplate(Transaction transaction, IndexTemplate template) {
    checkContent(transaction, template);
    ConflictStreamName.checkTemplate(template);
    for (IndexTemplate other : IndexTemplate.listAll(transaction.getState())) {
      if (!other.name().equals(template.name())
          && other.priority() == template.priority()
          && other.overlaps(template)) {
        throw ConvoyException.illegalArgument(
            "index template [%s] has index patterns %s matching patterns %s of template [%s] with the same priority [%d]"
                .formatted(
                    template.name(),
                    template.patterns(),
                    other.patterns(),
                    other.name(),
                    template.priority()));
      }
    }
  }

  /**
   * Fails if the change of {@code changed} took its stream template from a stream. One that a
   * restore or a merge has renamed may have had none.
   */
  private static void checkStreamsKeepTemplates(
      ClusterState before, ClusterState after, IndexTemplate changed) {
    List<IndexTemplate> templates = IndexTemplate.listAll(after);
    for (StreamInfo stream : after.streams().values()) {
      if (stream.getTemplate().equals(changed.name())
          || Names.matchesAny(changed.patterns(), stream.getName())) {
        if (!createsStream(IndexTemplate.findMatching(templates, after, stream.getName()))
            && createsStream(IndexTemplate.findMatching(before, stream.getName()))) {
          throw ConvoyException.illegalArgument(
              "unable to change or remove index template [%s]: data stream [%s] would no longer match a data stream template"
                  .formatted(changed.name(), stream.getName()));
        }
      }
    }
  }

  private static boolean createsStream(@Nullable IndexTemplate template) {
    return template != null && template.createsStream();
  }
}
