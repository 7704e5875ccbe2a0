package org.blindrelay.fleet.run;

import java.util.List;
import org.blindrelay.format.BlindrelayException;

/** What one worker has taken on. Between them, the workers must take everything exactly once. */
record Coverage(Share servers, Share ships) {
  static void check(List<Coverage> workers, int servers, int ships) {
    check("server", servers, workers.stream().map(Coverage::servers).toList());
    check("ship", ships, workers.stream().map(Coverage::ships).toList());
  }

  private static void check(String thing, int total, List<Share> shares) {
    for (int number = 0; number < total; number++) {
      int wanted = number;
      long takers = shares.stream().filter(share -> share.has(wanted)).count();
      if (takers != 1) {
        throw new BlindrelayException(
            "%d workers have %s %d; give each share, from 0/N to N-1/N, to exactly one worker"
                .formatted(takers, thing, number));
      }
    }
  }
}
