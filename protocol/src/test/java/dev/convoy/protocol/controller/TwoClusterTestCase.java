package dev.convoy.protocol.controller;

import static dev.convoy.protocol.controller.CatalogExchangeFixture.exchangeCatalogs;

import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.Resource;
import dev.convoy.protocol.controller.following.CatalogExport;
import dev.convoy.protocol.controller.following.Following;
import dev.convoy.protocol.controller.merge.CatalogAdoption;
import java.util.List;

/** Two clusters, and the catalog changes that tests of mirroring and merging share. */
public abstract class TwoClusterTestCase {
  public final ControllerFixture home = new ControllerFixture("home", 3, "east");
  public final ControllerFixture east = new ControllerFixture("east", 3, "home");

  public void promoteEastAndMerge() {
    east.promote(2);
    exchangeCatalogs(east, home);
  }

  /** Makes east mirror home as a member of its group, and offer its own indices. */
  public void joinEastToGroup() {
    east.update(
        transaction ->
            transaction.updateCluster(
                cluster ->
                    cluster
                        .getFailoverBuilder()
                        .addAllGroup(List.of("home", "east", "west"))
                        .setGroupConfirmed(true)));
    east.update(transaction -> Following.join(transaction, "home"));
    east.follow(home, "*");
    east.update(Following::offerLocalIndices);
  }

  /** Runs the first step of a report, for which the write lease waits. */
  public void mergeChangesOfHome() {
    var marks = east.getState().cluster().getCatalog().getSeenVersionsMap();
    east.update(
        transaction ->
            CatalogAdoption.applyChanges(
                transaction, CatalogExport.exportChanges(home.getState(), marks)));
  }

  /** Puts a policy without rollover, which deletes after {@code hours}. */
  public static void putPolicy(ControllerFixture cluster, String name, int hours) {
    putPolicy(cluster, name, "", hours);
  }

  public static void putStreamPolicy(ControllerFixture cluster, String name, int hours) {
    putPolicy(cluster, name, "'hot':{'actions':{'rollover':{'max_age':'1h'}}},", hours);
  }

  public static void putStreamTemplate(
      ControllerFixture cluster, String name, String pattern, String policy) {
    cluster.putResource(
        Resource.Kind.INDEX_TEMPLATE,
        name,
        "{'index_patterns':'%s','data_stream':{},%s}".formatted(pattern, formatContent(policy)));
  }

  public static void putPlainTemplate(ControllerFixture cluster, String pattern, String policy) {
    cluster.putResource(
        Resource.Kind.INDEX_TEMPLATE,
        "plain",
        "{'index_patterns':'%s',%s}".formatted(pattern, formatContent(policy)));
  }

  public static void putComponent(ControllerFixture cluster, String name, String policy) {
    cluster.putResource(Resource.Kind.COMPONENT_TEMPLATE, name, "{" + formatContent(policy) + "}");
  }

  /** Puts the template of the streams {@code events-*}. */
  public static void putComposedTemplate(ControllerFixture cluster, String componentsJson) {
    cluster.putResource(
        Resource.Kind.INDEX_TEMPLATE,
        "events",
        "{'index_patterns':'events-*','data_stream':{},'composed_of':" + componentsJson + "}");
  }

  public static void createIndex(ControllerFixture cluster, String name, String key, String value) {
    Command.Builder command = Command.newBuilder();
    command.getCreateIndexBuilder().setName(name).putSettings(key, value);
    cluster.execute(command);
  }

  public static void deleteResource(ControllerFixture cluster, Resource.Kind kind, String name) {
    cluster.execute(
        Command.newBuilder().setDeleteResource(Resource.newBuilder().setKind(kind).setName(name)));
  }

  public static void addAlias(ControllerFixture cluster, String alias, String target) {
    Command.Builder command = Command.newBuilder();
    command.getUpdateAliasesBuilder().addChangesBuilder().setAlias(alias).setTarget(target);
    cluster.execute(command);
  }

  private static void putPolicy(ControllerFixture cluster, String name, String hot, int hours) {
    cluster.putResource(
        Resource.Kind.LIFECYCLE_POLICY,
        name,
        "{'policy':{'phases':{%s'delete':{'min_age':'%dh','actions':{'delete':{}}}}}}"
            .formatted(hot, hours));
  }

  private static String formatContent(String policy) {
    return "'template':{'settings':{'index':{'lifecycle':{'name':'%s'}}}}".formatted(policy);
  }
}
