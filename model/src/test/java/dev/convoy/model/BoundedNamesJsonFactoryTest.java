package dev.convoy.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.json.JsonMapper;

class BoundedNamesJsonFactoryTest {
  private final BoundedNamesJsonFactory factory = new BoundedNamesJsonFactory(new JsonFactory());
  private final JsonMapper mapper = new JsonMapper(factory);

  @Test
  void onlyShortInputsLeaveTheirNames() {
    parseName("x".repeat(BoundedNamesJsonFactory.MAX_SHARING_LENGTH));
    assertThat(factory.countSharedNames()).isZero();

    parseName("depot");
    assertThat(factory.countSharedNames()).isEqualTo(2);
  }

  @Test
  void distinctNamesDoNotAccumulate() {
    for (int number = 0; number < 2 * BoundedNamesJsonFactory.MAX_GROWTH_COUNT; number++) {
      parseName("name-" + number);
      assertThat(factory.countSharedNames())
          .isLessThanOrEqualTo(BoundedNamesJsonFactory.MAX_GROWTH_COUNT + 1);
    }
  }

  /** Text and bytes have a table each. */
  private void parseName(String name) {
    String json = "{\"" + name + "\":1}";
    assertThat(mapper.readTree(json).propertyNames()).containsExactly(name);
    assertThat(mapper.readTree(json.getBytes(UTF_8)).propertyNames()).containsExactly(name);
  }
}
