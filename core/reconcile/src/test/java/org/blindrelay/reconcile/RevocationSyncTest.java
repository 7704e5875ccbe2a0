package org.blindrelay.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.blindrelay.access.Credential;
import org.blindrelay.access.DeviceKeys;
import org.blindrelay.access.Organization;
import org.blindrelay.access.RevocationEntry;
import org.blindrelay.access.RevocationList;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Signer;
import org.blindrelay.wire.Frame;
import org.junit.jupiter.api.Test;

class RevocationSyncTest {
  private static final Signer ROOT = Signer.generate(new Random(1));
  private static final Organization ORGANIZATION =
      new Organization("", new DeviceKeys(ROOT.publicKey(), Hash.ZERO), Hash.ZERO);

  /** Several pages' worth. */
  private static final List<RevocationEntry> ALL =
      IntStream.range(0, 6000).mapToObj(RevocationSyncTest::entry).toList();

  private int requests;
  private int bytes;

  @Test
  void aDeviceThatIsALittleBehindPaysOneRoundTripAndLittleMoreThanTheNews() {
    assertLevelled(ALL.subList(0, 5970), ALL);
    assertThat(requests).isEqualTo(1);
    assertThat(bytes).isLessThan(30 * ALL.get(5999).encoded().length + 600);
  }

  @Test
  void anyTwoListsEndUpTheSame() {
    assertLevelled(List.of(), ALL);
    assertLevelled(ALL, List.of());
    Random random = new Random(2);
    for (double share : new double[] {0.5, 0.9, 0.999}) {
      assertLevelled(
          ALL.stream().filter(entry -> random.nextDouble() < share).toList(),
          ALL.stream().filter(entry -> random.nextDouble() < share).toList());
    }
  }

  private void assertLevelled(List<RevocationEntry> askers, List<RevocationEntry> nodes) {
    Side asker = new Side(askers);
    Side node = new Side(nodes);
    Hash union = asker.list.with(nodes).hash();
    List<Frame> last = new ArrayList<>();
    Source source =
        (request, replies) -> {
          node.take(RevocationWire.entries(request.getRevocations(), node.list));
          Frame reply = RevocationWire.reply(request.getRevocations(), node.list).build();
          requests++;
          bytes += request.build().getSerializedSize() + reply.getSerializedSize();
          assertThat(reply.getSerializedSize()).isLessThan(Link.MAX_FRAME_BYTES);
          replies.accept(reply);
        };
    new RevocationSync(asker, source, last::add).startQuietly();
    assertThat(last).hasSize(1);
    assertThat(List.of(asker.list.hash(), node.list.hash())).containsOnly(union);
  }

  private static RevocationEntry entry(int number) {
    PublicKey device = PublicKey.fromBytes(Domain.PART.begin().varint(number).hash().toBytes());
    RevocationEntry.Revoke revoke =
        RevocationEntry.Revoke.keeping(device, RevocationEntry.Erase.NO, List.of()).get(0);
    return RevocationEntry.sign(ORGANIZATION, ROOT, Credential.OF_RECOVERY_KEY, number, revoke);
  }

  private static final class Side implements RevocationSync.Holder {
    private RevocationList list;

    Side(List<RevocationEntry> entries) {
      list = new RevocationList(ORGANIZATION).with(entries);
    }

    @Override
    public RevocationList list() {
      return list;
    }

    @Override
    public void take(List<RevocationEntry> entries) {
      list = list.with(entries);
    }
  }
}
