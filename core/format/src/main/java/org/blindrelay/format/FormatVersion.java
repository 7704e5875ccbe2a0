package org.blindrelay.format;

import org.jspecify.annotations.Nullable;

/**
 * The rules by which changes merge and records give rights, named after the first release that had
 * them. Each has a kind of bundle of its own, so that a release with earlier rules cannot store
 * what is written under later ones.
 */
public enum FormatVersion {
  /** Also the rules of 0.2.0. */
  V0_1(1),
  V0_3(5),
  V0_4(8),
  V0_5(12);

  public static final FormatVersion CURRENT = V0_5;

  private static final FormatVersion[] ALL = values();

  private final int bundleKind;

  FormatVersion(int bundleKind) {
    this.bundleKind = bundleKind;
  }

  /** The first byte of a bundle whose changes were made under these rules. */
  public int bundleKind() {
    return bundleKind;
  }

  /** Null if that is no kind of bundle. */
  public static @Nullable FormatVersion ofBundleKind(int kind) {
    for (FormatVersion version : ALL) {
      if (version.bundleKind == kind) {
        return version;
      }
    }
    return null;
  }

  /** Reads a bundle's kind. */
  public static FormatVersion decode(Decoder in) {
    FormatVersion version = ofBundleKind(in.u8());
    if (version == null) {
      throw new FormatException("not a bundle");
    }
    return version;
  }
}
