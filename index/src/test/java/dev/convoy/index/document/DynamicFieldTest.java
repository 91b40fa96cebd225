package dev.convoy.index.document;

import static dev.convoy.index.write.InMemoryShard.toJson;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.index.write.InMemoryShard;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DynamicFieldTest {
  private InMemoryShard shard = new InMemoryShard("");

  @Test
  void dateTemplateWithoutAFormatTakesTheDetectedOne() {
    useTemplate("date", "{'type':'date','ignore_malformed':true}");
    assertThat(indexDocument("{'due':'1970/01/02','sent':'1970-01-03'}"))
        .containsExactly("due=86400000", "sent=172800000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"[10.5,60.5]", "[[10.5,60.5]]", "['60.5,10.5']"})
  void pointTemplateForObjectsAppliesToAnArray(String value) {
    useTemplate("object", "{'type':'geo_point'}");
    assertThat(indexDocument("{'at':" + value + "}")).containsExactly("at=60.500/10.500");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'type':'{dynamic_type}','doc_values':false}",
        "{'type':'{dynamic_type}','ignore_malformed':true}",
        "{'type':'keyword','fields':{'typed':{'type':'{dynamic_type}'}}}",
        "{'type':'text','analyzer':'{name}'}"
      })
  void acceptsTemplateThatIsValidOnlyWhenExpanded(String definition) {
    useTemplate("*", definition);
    assertThat(indexDocument("{'english':1}")).contains("english=1");
  }

  @Test
  void templateWithoutDocValuesMapsAString() {
    useTemplate("*", "{'type':'{dynamic_type}','doc_values':false}");
    assertThat(indexDocument("{'depot':'Bergen'}")).containsExactly("depot=Bergen");
  }

  @Test
  void refusesATemplateThatFitsNoType() {
    assertThatThrownBy(() -> useTemplate("*", "{'type':'{dynamic_type}','copy_to':'{name}'}"))
        .hasMessageContaining("unsupported parameter [copy_to]");
  }

  @Test
  void objectTemplateAppliesToADottedName() {
    useTemplate("object", "{'type':'object','dynamic':false}");
    assertThat(indexDocument("{'raw.value':1}")).isEmpty();
    assertThat(indexDocument("{'raw':{'value':'open'}}")).isEmpty();
  }

  @Test
  void leafTemplateDoesNotApplyToTheObjectOfADottedName() {
    useTemplate("*", "{'type':'keyword'}");
    assertThat(indexDocument("{'raw.value':1}")).containsExactly("raw.value=1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"{'raw.value':1}", "{'raw':{'value':1}}"})
  void leafParametersOfATemplateWithoutATypeSkipObjects(String source) {
    useTemplate("*", "{'index':false}");
    assertThat(indexDocument(source)).containsExactly("raw.value=1");
    assertThat(shard.getMapping().findField("raw.value").indexed()).isFalse();
  }

  @Test
  void placeholdersAreReplacedInKeysAndNestedValues() {
    useTemplate(
        "string",
        "{'fields':{'{name}':{'type':'keyword','null_value':'no {dynamic_type} {name}'}}}");
    assertThat(indexDocument("{'depot':['Bergen',null]}"))
        .containsExactly("depot=Bergen", "depot.depot=Bergen", "depot.depot=no text depot");
  }

  @ParameterizedTest
  @ValueSource(strings = {"{'%1$s':{'%1$s':1}}", "{'%1$s.%1$s.n':1}"})
  void refusesANewFieldWithALongPath(String source) {
    assertThatThrownBy(() -> indexDocument(source.formatted("n".repeat(2048))))
        .hasMessageContaining("4097 characters; the limit is 4096");
    assertThat(shard.getMapping().listFields()).isEmpty();
  }

  @Test
  void longPathThatIsAlreadyMappedTakesValues() {
    String name = "n".repeat(5000);
    shard.putMapping(toJson("{'properties':{'%s':{'type':'long'}}}".formatted(name)));
    assertThat(indexDocument("{'%s':1}".formatted(name))).containsExactly(name + "=1");
  }

  @Test
  void storedMappingBeyondTheNestingLimitTakesDocuments() {
    String meta = "{'m':".repeat(180) + "1" + "}".repeat(180);
    shard.putMapping(
        toJson(
            "{'properties':{'%sa':{'type':'long','meta':%s}}}".formatted("a.".repeat(14), meta)));
    assertThat(indexDocument("{'n':1}")).containsExactly("n=1");
  }

  private void useTemplate(String detectedType, String definition) {
    shard =
        new InMemoryShard(
            toJson(
                "{'dynamic_templates':[{'t':{'match_mapping_type':'%s','mapping':%s}}]}"
                    .formatted(detectedType, definition)));
  }

  private List<String> indexDocument(String source) {
    return shard.readValues(shard.appendDocument(toJson(source).getBytes(UTF_8)));
  }
}
