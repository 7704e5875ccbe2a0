package org.blindrelay.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which proxy is chosen. Nothing here connects, or looks up a name. */
class ProxySettingsTest {
  private static final InetSocketAddress NODE = Addresses.parse("sync.example.org:7400");

  @AfterEach
  void clearProperties() {
    List.of("https.proxyHost", "https.proxyPort", "https.proxyUser", "http.nonProxyHosts")
        .forEach(System::clearProperty);
  }

  private static ProxySettings of(String proxy, String exempt) {
    return new ProxySettings(Map.of("https_proxy", proxy, "NO_PROXY", exempt)::get);
  }

  @ParameterizedTest
  @CsvSource({
    "http://bridge:3128, bridge:3128,",
    "bridge:3128/, bridge:3128,",
    "HTTP://bridge, bridge:80,",
    "http://[2001:db8::1]:8080, [2001:db8::1]:8080,",
    "http://anna:a%40b+c@bridge:3128, bridge:3128, anna:a@b+c",
    "http://anna:a@b#c@bridge:3128, bridge:3128, anna:a@b#c"
  })
  void theVariableNamesAProxyAndALogin(String url, String address, String login)
      throws IOException {
    assertThat(of(url, "").covers(NODE)).isTrue();
    assertThat(of(url, "").proxyFor(NODE))
        .isEqualTo(new HttpProxy(Addresses.parse(address), login))
        .hasToString("the proxy " + address);
  }

  @ParameterizedTest
  @ValueSource(strings = {"socks5://anna:secret@bridge:1080", "http://anna:secret%zz@bridge:1"})
  void aMalformedVariableIsNamedButNotShown(String url) {
    assertThatThrownBy(() -> of(url, "").proxyFor(NODE))
        .hasNoCause()
        .hasMessageContaining("https_proxy")
        .hasMessageNotContaining("secret");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          sync.example.org:7400 | *                        | false
          sync.example.org:7400 | other.org, .EXAMPLE.org  | false
          sync.example.org:7400 | example.org:7400         | false
          sync.example.org:7400 | example.org:443          | true
          sync.example.org:7400 | ample.org,,10.0.0.0/8    | true
          10.1.2.3:7400         | 10.0.0.0/8               | false
          10.1.2.3:7400         | 10.1.2.0/31,2.3,::/0     | true
          [2001:db8::1]:7400    | 2001:db8:0::1            | false
          [2001:db8::1]:7400    | [2001:db8::]/32          | false
          localhost:7400        | ''                       | false
          127.0.0.9:7400        | ''                       | false
          [::1]:7400            | ''                       | false
          """)
  void loopbackAndWhatNoProxyListsGoStraight(String target, String exempt, boolean proxied) {
    assertThat(of("bridge:3128", exempt).covers(Addresses.parse(target))).isEqualTo(proxied);
  }

  @Test
  void theJvmsSettingsComeFirst() throws IOException {
    System.setProperty("https.proxyHost", "radio");
    System.setProperty("https.proxyPort", "8080");
    System.setProperty("https.proxyUser", "anna");
    ProxySettings settings = of("bridge:3128", "*");
    assertThat(settings.covers(NODE)).isTrue();
    assertThat(settings.proxyFor(NODE))
        .isEqualTo(new HttpProxy(Addresses.parse("radio:8080"), "anna:"));

    System.setProperty("http.nonProxyHosts", "*.example.org");
    assertThat(of("bridge:3128", "").covers(NODE)).isFalse();
  }
}
