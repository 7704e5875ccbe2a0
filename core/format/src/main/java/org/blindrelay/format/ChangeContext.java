package org.blindrelay.format;

/**
 * What all the changes of a bundle share, and what each one's hash and encryption bind.
 *
 * @param grant the access record that gives the author the right to write
 * @param epoch the access record that names the key
 */
public record ChangeContext(Hash space, PublicKey author, Hash grant, Hash epoch, Hash digest) {
  public static ChangeContext of(Hash space, PublicKey author, Hash grant, Hash epoch) {
    Hash digest = Domain.CHANGE_CONTEXT.begin().id(space).id(author).id(grant).id(epoch).hash();
    return new ChangeContext(space, author, grant, epoch, digest);
  }
}
