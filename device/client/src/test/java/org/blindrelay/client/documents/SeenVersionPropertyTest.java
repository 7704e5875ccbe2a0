package org.blindrelay.client.documents;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.blindrelay.access.Role;
import org.blindrelay.client.auth.Office;
import org.blindrelay.format.FormatLevel;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Transaction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Callers edit what they last saw, and send writes again, while work is held and admitted. No two
 * characters are equal, so in the end each shows whether it was put where its author meant it.
 */
class SeenVersionPropertyTest {
  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachEditIsMadeOnceOfTheTextThatItsAuthorSaw(long seed) {
    sail(seed, FormatLevel.V0_6).check();
  }

  /** Only one side of a dispute shows there, so each edit checks the version that it is made in. */
  @ParameterizedTest
  @MethodSource("seeds")
  void soItIsWhereADisputeReadsAsOneAuthorsWording(long seed) {
    sail(seed, FormatLevel.V0_7).checkAgreement();
  }

  private static Voyage sail(long seed, FormatLevel level) {
    Voyage voyage = new Voyage(seed, level);
    for (int step = 0; step < 120; step++) {
      voyage.step();
    }
    return voyage;
  }

  private static final class Voyage {
    private record Write(Supplier<Hash> send, Hash change) {}

    private final Office office;
    private final Random random;
    private final List<Tablet> tablets = new ArrayList<>();
    private final List<Caller> callers = new ArrayList<>();
    private final List<Write> writes = new ArrayList<>();
    private final Set<Character> wanted = new HashSet<>();
    private final List<String> intended = new ArrayList<>();
    private char next = '一';

    Voyage(long seed, FormatLevel level) {
      office = new Office(seed, level);
      random = office.fork();
      office.report(office.admin).put("{\"notes\": \"\", \"n\": 0, \"pad\": 0}");
      for (int i = 0; i < 2; i++) {
        tablets.add(Tablet.join(office, "tablet" + i));
      }
      for (int i = 0; i < 4; i++) {
        callers.add(new Caller(tablets.get(i % 2)));
      }
      if (seed % 12 == 0) {
        // Enough for a local snapshot, which falls due during the voyage.
        for (int i = 0; i < 900; i++) {
          office.report(office.admin).edit(edit -> edit.increment("/pad", 1));
        }
      }
    }

    void step() {
      Caller caller = callers.get(random.nextInt(callers.size()));
      int which = random.nextInt(2);
      Tablet tablet = tablets.get(which);
      switch (random.nextInt(16)) {
        case 0, 1 -> caller.read();
        case 2 -> caller.saveUnchanged();
        case 3, 4 -> sendAgain();
        case 5, 6 -> tablet.pullFrom(tablets.get(1 - which));
        case 7 -> holdUnsentWork("tablet" + which);
        case 8 -> admitAll();
        case 9 -> tablet.crash();
        default -> caller.type();
      }
    }

    private void sendAgain() {
      if (!writes.isEmpty()) {
        Write write = writes.get(random.nextInt(writes.size()));
        assertThat(write.send.get()).isEqualTo(write.change);
      }
    }

    private void holdUnsentWork(String name) {
      tablets.forEach(tablet -> tablet.core.seal());
      office.admin.remove(office.space, name);
      office.admin.grant(office.space, Map.of(name, Role.WRITER));
      tablets.forEach(tablet -> office.carry(office.admin, tablet.core));
    }

    private void admitAll() {
      tablets.forEach(tablet -> office.carry(tablet.core, office.admin));
      if (!office.report(office.admin).held().isEmpty()) {
        office.admitAll(office.admin);
      }
      tablets.forEach(tablet -> office.carry(office.admin, tablet.core));
    }

    void checkAgreement() {
      admitAll();
      for (Tablet tablet : tablets) {
        assertThat(notes(tablet)).isEqualTo(notes(tablets.get(0)));
        assertThat(tablet.report().read().get("n").getAsInt()).isEqualTo(writes.size());
      }
    }

    void check() {
      checkAgreement();
      for (Tablet tablet : tablets) {
        String text = notes(tablet);
        assertThat(text.chars().mapToObj(c -> (char) c))
            .containsExactlyInAnyOrderElementsOf(wanted);
        for (String seen : intended) {
          assertThat(seen.chars().map(text::indexOf).filter(at -> at >= 0).toArray()).isSorted();
        }
      }
    }

    private static String notes(Tablet tablet) {
      return tablet.report().read().get("notes").getAsString();
    }

    private final class Caller {
      private final Tablet tablet;
      private List<Hash> seen;
      private String text;

      Caller(Tablet tablet) {
        this.tablet = tablet;
        seen = tablet.report().heads();
        text = notes(tablet);
      }

      void read() {
        seen = tablet.report().heads();
        text = notes(tablet);
      }

      void saveUnchanged() {
        seen = List.of(tablet.report().put(tablet.report().read()));
        text = notes(tablet);
      }

      /** A write that only counts equals those of other callers, and so needs an id. */
      void type() {
        boolean onlyCounts = random.nextInt(5) == 0;
        int at = random.nextInt(text.length() + 1);
        int erased = !onlyCounts && at < text.length() && random.nextInt(3) == 0 ? 1 : 0;
        String typed = onlyCounts ? "" : new String(new char[] {next++, next++});
        String shown = text;
        Consumer<Transaction> edit =
            transaction -> {
              assertThat(transaction.get("/notes").orElseThrow().getAsString()).isEqualTo(shown);
              transaction.splice("/notes", at, erased, typed);
              transaction.increment("/n", 1);
            };
        List<Hash> version = seen;
        String id = "write " + writes.size();
        boolean hasId = onlyCounts || random.nextBoolean();
        Supplier<Hash> send =
            () ->
                hasId
                    ? tablet.report().editAt(version, id, edit)
                    : tablet.report().repeatEditAt(version, edit);
        Hash change = hasId ? send.get() : tablet.report().editAt(version, edit);
        writes.add(new Write(send, change));
        text.substring(at, at + erased).chars().forEach(c -> wanted.remove((char) c));
        typed.chars().forEach(c -> wanted.add((char) c));
        text = text.substring(0, at) + typed + text.substring(at + erased);
        intended.add(text);
        seen = List.of(change);
      }
    }
  }
}
