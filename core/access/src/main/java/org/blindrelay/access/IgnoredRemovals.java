package org.blindrelay.access;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;

/**
 * Says which failed removals suspend nobody, so that a former administrator cannot keep members out
 * for ever. Every answer depends only on the set of records.
 */
final class IgnoredRemovals {
  private final RecordGraph graph;
  private final Organization organization;

  /** For each removal that cites a revocation, the plain ones that would have opposed it. */
  private final Map<Hash, Set<Hash>> outranked = new HashMap<>();

  /**
   * Takes from each removal that cites a revocation those opponents that it opposes in turn. One
   * revoker's count together, or two thieves would each defeat the removal of the other.
   */
  IgnoredRemovals(RecordGraph graph, Organization organization, Map<Hash, Set<Hash>> opponents) {
    this.graph = graph;
    this.organization = organization;
    opponents.forEach(
        (removal, against) -> {
          if (action(removal).citesRevocation()) {
            Set<Hash> answers = new HashSet<>(against);
            answers.removeIf(
                other ->
                    action(other).citesRevocation()
                        || opponents.getOrDefault(other, Set.of()).stream()
                            .noneMatch(each -> standsWith(removal, each)));
            outranked.put(removal, answers);
          }
        });
    outranked.forEach(
        (removal, answers) -> {
          Set<Hash> rest = new HashSet<>(opponents.getOrDefault(removal, Set.of()));
          rest.removeAll(answers);
          opponents.put(removal, rest);
        });
  }

  private boolean standsWith(Hash removal, Hash other) {
    return removal.equals(other)
        || (graph.get(removal).author().equals(graph.get(other).author())
            && isByRevoker(removal)
            && isByRevoker(other));
  }

  /**
   * Whether a failed removal is a revoked device's answer to its removal by its revoker. Anyone
   * else who cites the revocation may be a thief whom the device had rightly removed.
   */
  boolean isAnswerToRevoker(Hash failed, Disputes decided) {
    return decided.defeaters(failed).stream()
        .filter(winner -> outranked.getOrDefault(winner, Set.of()).contains(failed))
        .anyMatch(this::isByRevoker);
  }

  private boolean isByRevoker(Hash removal) {
    return action(removal).citesRevocation()
        && new RevocationEntry(organization, action(removal).revocation())
            .issuer()
            .equals(graph.get(removal).author());
  }

  /** Whether the recovery key has closed its author's history. Nothing can put that in doubt. */
  boolean isShutOutByRecoveryKey(Hash failed, Disputes decided) {
    return winnersUnaware(failed, decided)
        .anyMatch(
            winner ->
                winner.author().equals(organization.recovery().id()) && closesHistory(winner));
  }

  /**
   * Those that administrators have ruled out, whose own roles no failed removal puts in doubt. One
   * can close a former administrator's history by removing it again. And one who lets a target back
   * in rules out all that the remover has signed beside that removal, as no honest device does.
   */
  Set<Hash> ruledOut(
      List<AccessRecord> failed,
      Disputes decided,
      Function<PublicKey, List<AccessRecord>> grantsOf,
      Predicate<AccessRecord> isBeyondDoubt) {
    Set<Hash> ruledOut = new HashSet<>();
    for (AccessRecord removal : failed) {
      if (winnersUnaware(removal.id(), decided)
          .anyMatch(winner -> closesHistory(winner) && isBeyondDoubt.test(winner))) {
        ruledOut.add(removal.id());
      }
      for (AccessRecord answer : grantsOf.apply(action(removal.id()).device())) {
        if (graph.follows(answer.id(), removal.id()) && isBeyondDoubt.test(answer)) {
          failed.stream()
              .filter(other -> other.author().equals(removal.author()))
              .map(AccessRecord::id)
              .filter(id -> !graph.follows(answer.id(), id) && !graph.follows(id, removal.id()))
              .forEach(ruledOut::add);
        }
      }
    }
    return ruledOut;
  }

  private Stream<AccessRecord> winnersUnaware(Hash failed, Disputes decided) {
    return decided.defeaters(failed).stream()
        .filter(winner -> !graph.follows(winner, failed))
        .map(graph::get);
  }

  private boolean closesHistory(AccessRecord removal) {
    return action(removal.id()).overruled().contains(graph.records().get(0).id());
  }

  private Action.Remove action(Hash removal) {
    return (Action.Remove) graph.get(removal).action();
  }
}
