package dev.convoy.storage.object;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EnvironmentProxyTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "s3.example.com | .example.com            | true",
        "s3.example.com | localhost, EXAMPLE.com  | true",
        "s3.example.com | s3.example.com          | true",
        "10.0.0.1       | 10.0.0.1                | true",
        "s3.example.com | ample.com,s3.example    | false",
        "s3.example.com | ''                      | false",
        "s3.example.com | ,                       | false"
      })
  void entryExcludesItsHostAndSubdomains(String host, String exclusions, boolean expected) {
    assertThat(EnvironmentProxy.isExcluded(host, exclusions)).isEqualTo(expected);
  }
}
