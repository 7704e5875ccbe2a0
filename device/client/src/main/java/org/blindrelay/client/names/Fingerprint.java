package org.blindrelay.client.names;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.blindrelay.access.Organization;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Hash;

/** The first 100 bits of a hash, in a form that two people can read to each other. */
public final class Fingerprint {
  private static final int GROUPS = 5;
  private static final int GROUP_DIGITS = 5;

  private Fingerprint() {}

  public static String of(Organization organization) {
    return of(organization.encode(Domain.ENROLMENT.begin().string("organization")).hash());
  }

  public static String of(Hash hash) {
    String hex = hash.toString();
    return IntStream.range(0, GROUPS)
        .mapToObj(group -> hex.substring(group * GROUP_DIGITS, (group + 1) * GROUP_DIGITS))
        .collect(Collectors.joining("-"));
  }
}
