package org.blindrelay.cli.port;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.cli.port.Port.SYNC;
import static org.blindrelay.cli.port.Port.meet;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.blindrelay.access.Role;
import org.blindrelay.client.Device;
import org.blindrelay.client.HeldEdits;
import org.blindrelay.client.Member;
import org.blindrelay.client.PeerServer;
import org.blindrelay.client.Space;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A ship's administrator removes a stolen tablet at sea, and loses her role before she returns. */
@Tag("slow")
class UndoneRemovalsTest extends WithPort {
  private Space office;
  private Device stolen;
  private Device mate;

  @Test
  void theTabletStaysOutUntilItIsGrantedAgain() {
    undoARemoval("aurora");
    assertThat(office.members()).extracting(Member::name).doesNotContain(stolen.name());
    assertThat(stolen.space("aurora").documents()).containsExactly("before", "late");
    assertThat(stolen.status().notices()).anyMatch(notice -> notice.contains("was removed"));
    assertThat(port.admin.status().notices())
        .anyMatch(notice -> notice.contains("aurora-1 removed aurora-2"));
    assertThat(office.documents()).containsExactly("after", "before");

    office.add(stolen.name(), Role.WRITER);
    meet(port.admin, stolen);
    assertThat(stolen.space("aurora").documents()).containsExactly("after", "before", "late");
    assertThat(office.documents()).containsExactly("after", "before", "late");
    assertThat(port.admin.status().notices()).noneMatch(notice -> notice.contains("aurora-2"));
  }

  @Test
  void removingItAgainEndsTheNotice() {
    undoARemoval("borealis");
    office.withoutSync().remove(stolen.name());
    meet(port.admin, mate);
    meet(stolen, port.admin);
    assertThat(office.held()).singleElement().extracting(HeldEdits::author).isEqualTo("borealis-2");
    assertThat(port.admin.status().notices()).noneMatch(notice -> notice.contains("borealis-2"));
    assertThat(stolen.space("borealis").role()).isNull();
    assertThat(office.documents()).containsExactly("after", "before");
  }

  @Test
  void anInformedShipmateTakesNoWorkFromItsFile(@TempDir Path stick) {
    undoARemoval("corvus");
    Path file = stick.resolve("work");
    stolen.files().write(file);

    assertThat(mate.files().read(file).problems()).anyMatch(line -> line.contains("was removed"));
    meet(mate, port.admin);
    assertThat(office.documents()).containsExactly("after", "before");

    office.add(stolen.name(), Role.WRITER);
    meet(port.admin, mate);
    assertThat(mate.files().read(file).problems()).isEmpty();
    assertThat(mate.space("corvus").documents()).contains("late");
  }

  private void undoARemoval(String space) {
    Device chief = port.newcomer(space, Role.ADMIN);
    stolen = port.writer(space);
    mate = port.writer(space);
    office = port.admin.space(space);
    stolen.space(space).document("before").put("{}");
    meet(stolen, chief, mate, port.admin);

    chief.space(space).withoutSync().remove(stolen.name());
    meetAtSea(mate, chief);
    office.withoutSync().remove(chief.name());
    meet(port.admin, mate);
    mate.space(space).document("after").put("{}");
    meet(mate, port.admin);
    stolen.space(space).document("late").put("{}");
    meetAtSea(stolen, mate);
    stolen.sync(SYNC);
    meet(mate, port.admin);
    stolen.sync(SYNC);
  }

  private static void meetAtSea(Device caller, Device host) {
    try (PeerServer server =
        host.servePeers(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
      caller.syncWithPeer("127.0.0.1:" + server.port(), SYNC);
    }
  }
}
