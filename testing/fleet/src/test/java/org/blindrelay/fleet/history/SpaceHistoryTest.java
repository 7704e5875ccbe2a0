package org.blindrelay.fleet.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.blindrelay.fleet.Workloads;
import org.blindrelay.fleet.record.Fingerprints;
import org.blindrelay.fleet.workload.Fleet;
import org.blindrelay.fleet.workload.Names;
import org.blindrelay.fleet.workload.Workload;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Signer;
import org.blindrelay.format.Topic;
import org.blindrelay.format.Verifier;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.edit.Document;
import org.blindrelay.secrets.ChangeCipher;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.secrets.DocumentKey;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The literal values come from a separate Python program that follows workloads/README.md. */
class SpaceHistoryTest {
  private final HistoryPlan plan = plan(Workload.read(Workloads.SMOKE));
  private final Keys keys = new Keys();

  @Test
  void eachBurstIsABundleAndEachEditAChange() {
    List<Bundle> all = IntStream.range(0, 9).boxed().flatMap(s -> build(plan, s).stream()).toList();
    assertThat(all).hasSize(883 + 9);
    assertThat(all.stream().mapToInt(Bundle::changeCount).sum()).isEqualTo(2490 + 500 + 8 * 30);
  }

  @ParameterizedTest
  @CsvSource({"0, 216, 50, 4286309740", "5, 47, 35, 1018439381", "6, 40, 29, 1794192433"})
  void theBundlesDecryptToTheSpecifiedDocument(int space, int counter, int fields, long checksum) {
    Topic topic = keys.topic(Names.document(0));
    DocumentKey key = DocumentKey.of(keys.contentKey(), topic);
    ChangeCipher cipher = new ChangeCipher(new Random(0));
    Document document = new Document();
    build(plan, space).stream()
        .flatMap(bundle -> bundle.changes().stream())
        .filter(change -> change.document().equals(topic))
        .map(c -> Change.of(c.id(), c.context().author(), c.dependencies(), cipher.decrypt(key, c)))
        .forEach(document::apply);

    JsonObject value = document.value();
    StringBuilder sequences = new StringBuilder(value.get(Names.TEXT).getAsString());
    value.getAsJsonArray(Names.LIST).forEach(item -> sequences.append(item.getAsString()));
    assertThat(value.get(Names.COUNTER).getAsInt()).isEqualTo(counter);
    assertThat(value.size()).isEqualTo(3 + fields);
    assertThat(Fingerprints.of(sequences.toString())).isEqualTo((int) checksum);
  }

  @Test
  void everyBundleVerifiesAndNamesWhereItsDependenciesAre() {
    Workload large = Workloads.smokeWith("'value_bytes': [4, 90000], 'burst_changes': [1, 60]");
    Map<Hash, Hash> bundleOfChange = new HashMap<>();
    for (Bundle bundle : build(plan(large), 1)) {
      assertThat(new Verifier().verify(Hash.ZERO, bundle.encoded()).item().id())
          .isEqualTo(bundle.id());
      Set<Hash> named = new HashSet<>(bundle.needs());
      named.add(bundle.id());
      for (var change : bundle.changes()) {
        assertThat(change.dependencies()).allMatch(id -> named.contains(bundleOfChange.get(id)));
        bundleOfChange.put(change.id(), bundle.id());
      }
    }
  }

  @Test
  void buildersWithTheSameKeysBuildTheSameBundles() {
    assertThat(build(plan, 6).stream().map(Bundle::id))
        .isEqualTo(build(plan, 6).stream().map(Bundle::id).toList());
  }

  private static HistoryPlan plan(Workload workload) {
    return new HistoryPlan(new Fleet(workload), (space, document) -> true);
  }

  private List<Bundle> build(HistoryPlan of, int space) {
    List<Bundle> bundles = new ArrayList<>();
    SpaceHistory.build(of, space, keys, (author, ashore, bundle) -> bundles.add(bundle));
    return bundles;
  }

  private static final class Keys implements SpaceKeys {
    private final ContentKey key = ContentKey.generate(new Random(1));
    private final Map<Integer, Signer> signers = new HashMap<>();

    @Override
    public ContentKey contentKey() {
      return key;
    }

    @Override
    public ChangeContext context(int author) {
      return ChangeContext.of(Hash.ZERO, signer(author).publicKey(), Hash.ZERO, Hash.ZERO);
    }

    @Override
    public Signer signer(int author) {
      return signers.computeIfAbsent(author, seed -> Signer.generate(new Random(seed)));
    }

    @Override
    public Random nonces() {
      return new Random(2);
    }
  }
}
