package org.blindrelay.fleet.kit;

import static java.util.Objects.requireNonNull;

import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.blindrelay.client.Unlock;
import org.blindrelay.fleet.history.SpaceKeys;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.FixedBytes;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Signer;
import org.blindrelay.secrets.ContentKey;

/**
 * The ids and secrets of a throw-away organization, by the workload's numbers, in hex.
 *
 * @param unlockKey what every device's keystore would supply
 * @param nonceSeed lets the replicas of a space each build the very same history
 */
public record Roster(
    String unlockKey, String nonceSeed, Map<Integer, Author> authors, List<Space> spaces) {

  /** A device, or the administrator. */
  public record Author(String id, String signingSeed) {}

  /**
   * A space in its first and only epoch.
   *
   * @param grants the record that lets each author write
   */
  public record Space(String id, String key, Map<Integer, String> grants) {}

  static String hex(byte[] bytes) {
    return HexFormat.of().formatHex(bytes);
  }

  public Unlock unlock() {
    return Unlock.key(FixedBytes.unhex(unlockKey));
  }

  /** What only those who have this roster know. It gives away none of its secrets. */
  public Hash token() {
    return ContentKey.fromSecret(FixedBytes.unhex(unlockKey)).commitment();
  }

  public Hash spaceId(int space) {
    return Hash.fromHex(spaces.get(space).id);
  }

  /** Each author's number, by its id. */
  public Map<PublicKey, Integer> numbers() {
    Map<PublicKey, Integer> numbers = new HashMap<>();
    authors.forEach((number, author) -> numbers.put(PublicKey.fromHex(author.id), number));
    return numbers;
  }

  /** For one thread's use. */
  public SpaceKeys keys(int space) {
    return new Keys(spaceId(space), spaces.get(space));
  }

  private final class Keys implements SpaceKeys {
    private final Hash id;
    private final ContentKey key;
    private final Map<Integer, Signer> signers = new HashMap<>();
    private final Map<Integer, ChangeContext> contexts = new HashMap<>();

    Keys(Hash id, Space space) {
      this.id = id;
      this.key = ContentKey.fromSecret(FixedBytes.unhex(space.key));
      space.grants.forEach(
          (author, grant) -> {
            Signer signer =
                new Signer(FixedBytes.unhex(requireNonNull(authors.get(author)).signingSeed));
            signers.put(author, signer);
            contexts.put(author, ChangeContext.of(id, signer.publicKey(), Hash.fromHex(grant), id));
          });
    }

    @Override
    public ContentKey contentKey() {
      return key;
    }

    @Override
    public ChangeContext context(int author) {
      return requireNonNull(contexts.get(author));
    }

    @Override
    public Signer signer(int author) {
      return requireNonNull(signers.get(author));
    }

    /** A nonce repeats only in another replica's copy of the same change. */
    @Override
    public Random nonces() {
      try {
        SecureRandom random = SecureRandom.getInstance("SHA1PRNG");
        random.setSeed(FixedBytes.unhex(nonceSeed + id));
        return random;
      } catch (NoSuchAlgorithmException e) {
        throw new IllegalStateException(e);
      }
    }
  }
}
