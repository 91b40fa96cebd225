package dev.convoy.protocol.controller;

import static dev.convoy.model.proto.Resource.Kind.COMPONENT_TEMPLATE;
import static dev.convoy.protocol.controller.CatalogExchangeFixture.exchangeCatalogs;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.Rollover;
import dev.convoy.protocol.controller.catalog.ConflictStreamName;
import dev.convoy.protocol.controller.merge.CatalogChanges;
import dev.convoy.protocol.controller.settings.IndexSettings;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** No content of the catalog makes a promotion or a merge fail. */
class UnblockedTakeoverTest extends TwoClusterTestCase {
  private static final String STREAM = "events-0";

  @Test
  void invalidTemplateBlocksNoPromotionAndKeepsItsPolicy() {
    mergeInvalidTemplate();
    String mapping = getWriteIndex(home).getMappingJson();
    home.promote(3);

    assertThat(getWriteIndex(home).getOrigin().getEpoch()).isEqualTo(3);
    assertThat(getWriteIndex(home).getMappingJson()).isEqualTo(mapping);
    assertThat(getWriteIndex(home).getSettingsMap())
        .containsEntry(IndexSettings.LIFECYCLE_NAME, "policy");
    assertThat(getProblem(home)).contains("[events]", "@timestamp");
  }

  @Test
  void invalidTemplateRefusesOnlyAUsersRolloverUntilItIsCorrected() {
    mergeInvalidTemplate();
    int generationCount = east.listBackingIndices(STREAM).size();
    east.execute(
        Command.newBuilder()
            .setRollover(Rollover.newBuilder().setStream(STREAM).setForRecovery(true)));
    east.recordSample(getWriteIndex(east).getName(), 1);
    east.advance(Duration.ofHours(1));
    assertThat(east.listBackingIndices(STREAM)).hasSize(generationCount + 2);
    assertThatThrownBy(() -> east.rollOver(STREAM)).hasMessageContaining("@timestamp");

    east.putResource(COMPONENT_TEMPLATE, "fields", "{}");
    east.rollOver(STREAM);
    assertThat(getProblem(east)).isEmpty();
  }

  @Test
  void componentThatAMergedTemplateUsesReturnsWithTheMembersCatalog() {
    home.putResource(COMPONENT_TEMPLATE, "fields", "{}");
    east.follow(home, "*");
    putComposedTemplate(home, "['fields']");
    home.createStreams(1);
    east.promote(2);
    deleteResource(east, COMPONENT_TEMPLATE, "fields");
    mergeChangesOfHome();
    putStreamPolicy(east, "unrelated", 1);
    east.adopt(home);

    assertThat(east.getState().findResource(COMPONENT_TEMPLATE, "fields")).isNotNull();
    assertThat(getProblem(east)).isEmpty();
  }

  @Test
  void localTemplateWhoseComponentTheLeaderDeletedBlocksNoPromotion() {
    home.putResource(COMPONENT_TEMPLATE, "fields", "{}");
    east.follow(home, "other-*");
    putComposedTemplate(east, "['fields']");
    east.createStreams(1);
    deleteResource(home, COMPONENT_TEMPLATE, "fields");
    east.mirror(home);
    east.promote(2);

    assertThat(east.listBackingIndices(STREAM)).hasSize(2);
    assertThat(getProblem(east)).contains("[fields]");
  }

  @Test
  void fullCatalogAdmitsTheConflictStreamButNoUsersTemplateOfItsName() {
    home.getController().setCatalogLimit(1);
    assertThatThrownBy(() -> putConflictTemplate("'_meta':{}")).hasMessageContaining("budget");

    createConflictStream();
    assertThat(home.listBackingIndices(ConflictStreamName.NAME)).hasSize(1);
  }

  @Test
  void templateOfTheConflictStreamGivesItSettingsButNoMapping() {
    putConflictTemplate(
        "'template':{'settings':{'index.number_of_shards':2},'mappings':{'dynamic':'strict'}}");
    home.create(ConflictStreamName.NAME);

    IndexInfo index = home.getIndex(".ds-convoy-conflicts-000001");
    assertThat(index.getShardCount()).isEqualTo(2);
    assertThat(index.getMappingJson()).contains("reason").doesNotContain("strict");
  }

  @Test
  void invalidTemplateOfTheConflictStreamDoesNotPreventItsCreation() {
    home.putResource(COMPONENT_TEMPLATE, "fields", "{}");
    putConflictTemplate("'composed_of':['fields']");
    Resource component = home.getState().findResource(COMPONENT_TEMPLATE, "fields");
    home.update(transaction -> transaction.removeResource(component));
    home.create(ConflictStreamName.NAME);

    assertThat(home.getIndex(".ds-convoy-conflicts-000001").getMappingJson()).contains("reason");
  }

  @Test
  void limitOnDocumentsBlocksNoMergeDeletionOrRevocation() {
    home.create("first");
    home.create("second");
    east.follow(home, "*");
    addAlias(home, "all", "first");
    addAlias(home, "all", "second");
    east.promote(2);
    addCredentials(east, 10_001);
    exchangeCatalogs(east, home);
    assertThat(CatalogChanges.listAliasTargets(east.getState(), "all")).hasSize(2);

    east.deleteIndex("first");
    east.putResource(Resource.Kind.CREDENTIAL, "key-0", "{'invalidated':true}");
    assertThatThrownBy(() -> addAlias(east, "other", "second")).hasMessageContaining("at most");
  }

  @Test
  void limitOnDocumentsAdmitsTheConflictStream() {
    addCredentials(home, 10_000);
    createConflictStream();

    assertThat(home.listBackingIndices(ConflictStreamName.NAME)).hasSize(1);
  }

  /** East adds a component to the template, while home makes that component unfit for streams. */
  private void mergeInvalidTemplate() {
    putStreamPolicy(home, "policy", 100);
    putComponent(home, "retention", "policy");
    home.putResource(COMPONENT_TEMPLATE, "fields", "{}");
    putComposedTemplate(home, "[]");
    home.createStreams(1);
    east.follow(home, "*");
    home.putResource(
        COMPONENT_TEMPLATE,
        "fields",
        "{'template':{'mappings':{'properties':{'@timestamp':{'type':'keyword'}}}}}");
    east.promote(2);
    putComposedTemplate(east, "['retention','fields']");
    exchangeCatalogs(east, home);
  }

  private void createConflictStream() {
    home.execute(Command.newBuilder().setPutResource(ConflictStreamName.DEFAULT_TEMPLATE));
    home.create(ConflictStreamName.NAME);
  }

  private void putConflictTemplate(String field) {
    home.putResource(
        Resource.Kind.INDEX_TEMPLATE,
        ConflictStreamName.NAME,
        "{'index_patterns':'convoy-conflicts','data_stream':{}," + field + "}");
  }

  private static void addCredentials(ControllerFixture cluster, int count) {
    var key = Resource.newBuilder().setKind(Resource.Kind.CREDENTIAL);
    cluster.update(
        transaction -> {
          for (int number = 0; number < count; number++) {
            transaction.putResource(key.setName("key-" + number).build());
          }
        });
  }

  private static IndexInfo getWriteIndex(ControllerFixture cluster) {
    return cluster.getIndex(cluster.listBackingIndices(STREAM).getLast());
  }

  private static String getProblem(ControllerFixture cluster) {
    return cluster.getState().streams().get(STREAM).getTemplateProblem();
  }
}
