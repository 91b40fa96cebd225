package dev.convoy.model;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ErrorCodeTest {
  @Test
  void everyCodeSurvivesItsEncoding() {
    for (ErrorCode code : ErrorCode.values()) {
      var sent = new ConvoyException(code, "reason");
      assertThat(new ConvoyException(sent.getStatus(), sent.getType(), "reason").getCode())
          .isEqualTo(code);
    }
  }

  @Test
  void unknownErrorKeepsItsEncoding() {
    ConvoyException error = new ConvoyException(418, "later_exception", "a").withReason("b");
    assertThat(error.getCode()).isEqualTo(ErrorCode.UNRECOGNIZED);
    assertThat(error.getStatus() + " " + error.getType()).isEqualTo("418 later_exception");
  }
}
