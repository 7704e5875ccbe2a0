package org.blindrelay.client.documents;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.blindrelay.access.Role;
import org.blindrelay.client.Document;
import org.blindrelay.client.SignOff;
import org.blindrelay.client.auth.Approvals;
import org.blindrelay.client.auth.Office;
import org.blindrelay.client.runtime.Core;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two admins appoint and withdraw an approver apart, while she signs and her tablet is restored.
 * The model knows only who had heard of what.
 */
class StandingModelTest {
  private enum Kind {
    APPOINT,
    WITHDRAW,
    SIGN
  }

  private record Deed(int id, Kind kind, Set<Integer> past) {}

  private final List<Deed> deeds = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void everyDeviceGivesEachSignOffTheStandingThatTheModelDoes(int seed) {
    Random random = new Random(seed);
    Office office = new Office(seed);
    Core chief = office.member("chief", Role.ADMIN);
    Tablet rita = Tablet.join(office, "rita");
    Core[] cores = {office.admin, chief, rita.core};
    office.settle(cores);
    List<Set<Integer>> heard = List.of(new HashSet<>(), new HashSet<>(), new HashSet<>());
    for (int step = 0; step < 120; step++) {
      int by = random.nextInt(3);
      Core core = cores[by];
      Set<Integer> known = heard.get(by);
      boolean isAppointed = !appointments(known).isEmpty();
      if (random.nextInt(5) < 3) {
        int to = (by + 1 + random.nextInt(2)) % 3;
        rita = by == 2 && random.nextInt(3) == 0 ? rita.backup() : rita;
        office.carry(core, cores[to]);
        heard.get(to).addAll(known);
        cores[2] = rita.core;
      } else if (by < 2) {
        core.run(() -> Approvals.set(core.workspace(), office.space, "rita", !isAppointed));
        note(isAppointed ? Kind.WITHDRAW : Kind.APPOINT, known);
      } else {
        Document report = core.documents().document(core, office.space, "r" + deeds.size());
        report.put("{}");
        assertThat(report.signOffs().maySign()).isEqualTo(isAppointed);
        if (isAppointed) {
          report.signOffs().sign(report.heads(), "");
          note(Kind.SIGN, known);
        }
      }
    }
    office.settle(cores);

    assertThat(all(Kind.SIGN)).isNotEmpty();
    for (Deed signed : all(Kind.SIGN).toList()) {
      Set<SignOff.State> shown = new HashSet<>();
      for (Core core : cores) {
        shown.add(
            core.documents().document(core, office.space, "r" + signed.id).signOffs().state());
      }
      assertThat(shown)
          .hasSize(1)
          .isSubsetOf(
              appointments(signed.past).stream().map(under -> stateOf(signed, under)).toList());
    }
  }

  private void note(Kind kind, Set<Integer> known) {
    Deed deed = new Deed(deeds.size(), kind, Set.copyOf(known));
    deeds.add(deed);
    known.add(deed.id);
  }

  private Stream<Deed> all(Kind kind) {
    return deeds.stream().filter(deed -> deed.kind == kind);
  }

  private Stream<Deed> withdrawalsOf(Deed appointment) {
    return all(Kind.WITHDRAW).filter(each -> !appointment.past.contains(each.id));
  }

  private List<Deed> appointments(Set<Integer> known) {
    return all(Kind.APPOINT)
        .filter(each -> known.contains(each.id))
        .filter(each -> withdrawalsOf(each).noneMatch(end -> known.contains(end.id)))
        .toList();
  }

  private SignOff.State stateOf(Deed signed, Deed appointment) {
    return withdrawalsOf(appointment).allMatch(end -> end.past.contains(signed.id))
        ? SignOff.State.SIGNED
        : SignOff.State.WITHDRAWN;
  }
}
