package org.blindrelay.reconcile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.blindrelay.format.Build;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Signer;
import org.blindrelay.wire.Hello;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HellosTest {
  private static final String THIS = "blindrelay " + Build.VERSION;
  private static final Hello.Builder OWN =
      Hellos.ofNode(0, new Signer(new byte[32]), Hash.ZERO).getHello().toBuilder();

  @Test
  void theVersionIsThatOfTheBuild() {
    assertThat(Path.of(System.getProperty("blindrelay.root"), "pom.xml"))
        .content()
        .contains("blindrelay-parent</artifactId>\n  <version>" + Build.VERSION + "<");
    assertThat(OWN.getRelease()).isEqualTo(Build.VERSION);
  }

  @ParameterizedTest
  @CsvSource({"'', 0.1.0", "0.2.0, 0.2.0", "0.3.0, 0.3.0", "0.4.0, 0.4.0", "0.5.0, 0.5.0"})
  void aReleaseBeforeTheLastIsRefusedWithAdvice(String said, String release) {
    assertThatThrownBy(() -> Hellos.checkProtocol(OWN.clone().setRelease(said).build()))
        .hasMessageContainingAll(THIS, "Upgrade the side that has " + release, "keep its folder");
  }

  @ParameterizedTest
  @ValueSource(strings = {Build.OLDEST_PEER, Build.VERSION, "0.10.0", "0.40.1", "1.1.0"})
  void theLastAndLaterOnesAreNot(String release) {
    assertThatCode(() -> Hellos.checkProtocol(OWN.clone().setRelease(release).build()))
        .doesNotThrowAnyException();
  }

  @Test
  void anotherProtocolIsRefusedWithBothVersionsAndWhichToUpgrade() {
    assertThatThrownBy(
            () -> Hellos.checkProtocol(OWN.clone().setVersion(2).setRelease("9.0").build()))
        .hasMessageContainingAll("blindrelay 9.0", "upgrade the side that has " + THIS);
    assertThatThrownBy(() -> Hellos.checkProtocol(OWN.clone().setVersion(0).clearRelease().build()))
        .hasMessageContainingAll(THIS, "upgrade the side that has blindrelay 0.1.0");
    assertThatThrownBy(
            () -> Hellos.checkProtocol(OWN.clone().setVersion(2).setRelease("\u001b[2J").build()))
        .hasMessageContaining("blindrelay unknown");
  }
}
