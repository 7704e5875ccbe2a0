package org.blindrelay.cli.port;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.cli.port.Port.sync;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.blindrelay.access.Role;
import org.blindrelay.client.Courier;
import org.blindrelay.client.Device;
import org.blindrelay.client.DocumentStatus;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One tablet writes the whole crew's file, and all read the receipts. */
@Tag("slow")
class CrewsCourierTest extends WithPort {
  @TempDir Path dir;

  private Path written(Device device) {
    Path file = dir.resolve(device.name());
    assertThat(device.files().write(file).problems()).isEmpty();
    return file;
  }

  // convoy-1
  @ParameterizedTest
  @ValueSource(strings = {"left", "lowered", "revoked", "granter"})
  void aShipmatesFileSavesOnlyTheWorkThatIsNotHeld(String name) {
    boolean byGranter = name.equals("granter");
    Device author = port.newcomer(name, byGranter ? Role.READER : Role.WRITER);
    Device granter = port.newcomer(name, Role.ADMIN);
    Device mate = port.writer(name);
    List.of(author, granter, port.admin).forEach(Port::sync);
    switch (name) {
      case "lowered" -> port.admin.space(name).add(author.name(), Role.READER);
      case "revoked" -> port.admin.organization().revoke(author.name(), false);
      default -> port.admin.space(name).remove((byGranter ? granter : author).name());
    }
    sync(port.admin);
    if (byGranter) {
      granter.space(name).add(author.name(), Role.WRITER);
      author.files().read(written(granter));
    }
    author.space(name).document("log").put("{}");
    mate.space(name).document("own").put("{}");
    mate.files().read(written(author));

    Path receipts = dir.resolve("receipts");
    Courier.deliver(written(mate), port.cluster.clusterJson(), receipts, Duration.ofMinutes(2));

    for (Device reader : List.of(author, mate)) {
      assertThat(reader.files().read(receipts).problems()).anyMatch(one -> one.contains("held"));
      assertThat(reader.space(name).document("log").status()).isEqualTo(DocumentStatus.ON_DEVICE);
    }
    assertThat(mate.space(name).document("own").status()).isEqualTo(DocumentStatus.SAVED);
  }
}
